package tessera.directory;

import tessera.group.GroupId;

/** A board that was deleted. */
public record Grave(String name, GroupId group) {}
