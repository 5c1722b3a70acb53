package tessera.server.gateway.http;

import tessera.api.CatalogRequest;
import tessera.api.Command;
import tessera.server.gateway.connection.RequestValidator;

/** Handles the routes about boards as wholes: their labels and their deletion. */
final class CatalogRoutes {
  private CatalogRoutes() {}

  static void label(HttpRoutes.Exchange exchange) {
    RequestValidator bearer = exchange.bearer();
    String board = bearer.writable(exchange.board());
    exchange.message();
    exchange.administer(bearer, LabelParser.relabel(board, exchange.body()));
  }

  static void delete(HttpRoutes.Exchange exchange) {
    RequestValidator bearer = exchange.bearer();
    String board = bearer.manageable(exchange.board());
    if (exchange.flag("purge")) {
      bearer.requireAdmin("purge a board");
      exchange.administer(bearer, new Command.Delete(board));
    } else {
      boolean mayPurge = bearer.rights().admin();
      exchange.administer(bearer, new CatalogRequest.SetDeleted(board, true, mayPurge));
    }
  }

  static void undelete(HttpRoutes.Exchange exchange) {
    RequestValidator bearer = exchange.bearer();
    String board = bearer.manageable(exchange.board());
    exchange.administer(bearer, new CatalogRequest.SetDeleted(board, false, false));
  }
}
