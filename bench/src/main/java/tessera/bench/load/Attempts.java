package tessera.bench.load;

import tessera.client.Counters;

/**
 * What planners have done besides sending each request once.
 *
 * @param connections those that were opened or tried
 * @param resends requests that were sent again, after a refusal or a missing answer
 * @param retries edits that were tried under a new number
 */
public record Attempts(long connections, long resends, long retries) {
  static Attempts of(Counters counters) {
    return new Attempts(counters.connections(), counters.resends(), counters.retries());
  }

  Attempts plus(Attempts more) {
    return new Attempts(
        connections + more.connections, resends + more.resends, retries + more.retries);
  }
}
