package tessera.torture.check;

import static tessera.torture.check.Promise.POLICY;
import static tessera.torture.check.Promise.REVOKE_TIME;
import static tessera.torture.record.Time.SECOND;

import java.util.HashSet;
import java.util.List;
import tessera.torture.record.Entry.Ask;
import tessera.torture.record.Entry.SideFault;
import tessera.torture.record.Json;

/** Judges revocations, and a quota of boards that has been used up since before the faults. */
final class PolicyRules {
  private static final long REVOCATION_DELAY = 2 * SECOND;

  private PolicyRules() {}

  static void check(AdditionsRecord record) {
    var findings = record.findings;
    var turnedAway = new HashSet<List<String>>();
    for (var visit : record.all(Ask.VISIT)) {
      var exchange = visit.exchange();
      long revokedAt = Json.number(visit.request(), "revokedAt");
      var where = List.of(Json.text(visit.request(), "subject"), exchange.server());
      if (revokedAt == Json.ABSENT) {
        findings.require(POLICY, !exchange.is("invalid"), "a good token failed: %s", exchange);
      } else if (!exchange.undecided()) {
        boolean isRevoked = exchange.http() == 401 && exchange.reason().equals("revoked");
        findings.require(
            POLICY, isRevoked || !turnedAway.contains(where), "a token works again: %s", exchange);
        if (isRevoked) {
          turnedAway.add(where);
        }
        long due = exchange.sent() - REVOCATION_DELAY;
        if (revokedAt < due
            && !record.hadFault(SideFault.PAUSE + exchange.server(), due, exchange.got())) {
          findings.require(REVOKE_TIME, isRevoked, "%s still works: %s", visit.request(), exchange);
        }
      }
    }
    for (var excess : record.all(Ask.EXCEED)) {
      var exchange = excess.exchange();
      findings.require(
          POLICY,
          exchange.undecided() || exchange.reason().equals("over_quota"),
          "%s is beyond the quota: %s",
          excess.board(),
          exchange);
    }
  }
}
