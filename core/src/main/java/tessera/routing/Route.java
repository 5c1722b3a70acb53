package tessera.routing;

import tessera.group.api.GroupId;
import tessera.group.api.Roster;

/**
 * The group and roster of a board. Only a founded group is given a route, since requests trust it.
 */
public record Route(String board, GroupId group, Roster roster) {}
