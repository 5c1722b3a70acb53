package tessera.routing;

import tessera.board.Board;

/**
 * A route whose roster includes this server, together with the replica here. The replica is known
 * to bear the route's name, so a request needs no further lookup. It is valid until the directory
 * changes or the replica closes.
 */
public record LocalRoute(Route route, Board replica) {}
