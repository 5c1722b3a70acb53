package tessera.server.gateway.websocket;

import java.util.IdentityHashMap;
import tessera.server.gateway.connection.ConnectionMemoryBudget;

/**
 * Charges the large messages that one event loop is sending in pieces, each once however many
 * connections it goes to. That loop owns it.
 */
final class PartlySentMessages {
  private final IdentityHashMap<byte[], Integer> senders = new IdentityHashMap<>();
  private final ConnectionMemoryBudget.Account account;

  PartlySentMessages(ConnectionMemoryBudget.Account account) {
    this.account = account;
  }

  void hold(byte[] json) {
    if (senders.merge(json, 1, Integer::sum) == 1) {
      account.charge(json.length);
    }
  }

  void release(byte[] json) {
    if (senders.computeIfPresent(json, (unused, count) -> count == 1 ? null : count - 1) == null) {
      account.release(json.length);
    }
  }
}
