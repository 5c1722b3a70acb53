package tessera.server.gateway.http;

import tessera.server.gateway.connection.ConnectionMemoryBudget;
import tessera.server.gateway.connection.GatewayResources;
import tessera.server.gateway.connection.RequestCharge;

/** One HTTP connection's shares of the gateway's memory. Its event loop owns it. */
public final class HttpAccounts {
  /** A response up to this size is no larger than the refusal that would replace it. */
  private static final int SMALL_RESPONSE_BYTES = 512;

  final ConnectionMemoryBudget.Account unsent;
  private final ConnectionMemoryBudget.Account inFlight;
  private final ConnectionMemoryBudget.Account probes;
  private String requestSubject = "";
  private String probeSubject = "";

  public HttpAccounts(GatewayResources resources) {
    unsent = resources.unsent.newAccount();
    inFlight = resources.inFlight.newAccount();
    probes = resources.probes.newAccount();
  }

  /** The subject is empty for a request without a token. */
  RequestCharge chargeFor(String subject, long bytes, boolean isProbe) {
    if (isProbe) {
      probeSubject = subject;
      return new RequestCharge(probes, subject, bytes);
    }
    requestSubject = subject;
    return new RequestCharge(inFlight, subject, bytes);
  }

  /** Requests without a token get half of the budget, so that they close nobody's WebSocket. */
  boolean hasRoomForResponse(int bytes, boolean hasToken) {
    return bytes <= SMALL_RESPONSE_BYTES
        || (hasToken ? unsent.hasRoomFor(bytes) : unsent.isHalfEmpty(bytes));
  }

  /** Notes that no more requests will arrive. */
  void onEnded() {
    inFlight.abandon(requestSubject);
    probes.abandon(probeSubject);
  }
}
