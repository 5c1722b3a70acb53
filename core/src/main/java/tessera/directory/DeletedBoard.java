package tessera.directory;

import tessera.group.api.GroupId;

/** A board that was deleted. */
public record DeletedBoard(String name, GroupId group) {}
