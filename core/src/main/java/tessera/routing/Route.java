package tessera.routing;

import tessera.group.api.GroupId;
import tessera.group.api.Roster;

/** Where a board is. Only a founded group is given a route, since requests trust it. */
public record Route(String board, GroupId group, Roster roster) {}
