package tessera.group.message;

import java.util.List;
import java.util.Optional;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.group.api.Roster;

/**
 * The ways in which a set of reports is sure to include one from a member that still holds each
 * safe entry. They assume that a group has at most one old disk, and that its old and lost disks
 * together are a minority.
 */
public enum QuorumRule {
  /** Any two majorities meet, and these members have forgotten nothing. */
  PROVEN_MAJORITY("quorum_proven_total"),
  /** These meet any majority in two members, so one old disk cannot hide an entry. */
  INTACT_MAJORITY_PLUS_ONE("quorum_intact_total"),
  /** Every majority has a good disk in it, and everyone has spoken. */
  WHOLE_ROSTER("quorum_whole_roster_total"),
  /** Everyone has spoken, and there is nothing to lose. Only an operator's founding may use it. */
  FOUNDING("quorum_founding_total"),
  /**
   * An operator has accepted the loss of what only the others held, and every survivor has spoken.
   */
  DECREE("quorum_decree_total");

  /** What the rules ask of one member. */
  public record Voter(LogTrust trust, boolean hasMessages) {
    private static final LogTrust[] TRUSTS = LogTrust.values();

    static Voter read(Decoder in) {
      return new Voter(in.choice(TRUSTS), in.flag());
    }

    void write(Encoder out) {
      out.choice(trust).flag(hasMessages);
    }
  }

  private final String metric;

  QuorumRule(String metric) {
    this.metric = metric;
  }

  /** The first rule that these members, each a different server of the roster, satisfy. */
  public static Optional<QuorumRule> metBy(List<Voter> witnesses, Roster roster, boolean founding) {
    long proven = witnesses.stream().filter(each -> each.trust() == LogTrust.PROVEN).count();
    long intact = witnesses.stream().filter(each -> each.trust() != LogTrust.NONE).count();
    boolean everyone = witnesses.size() == roster.size();
    if (roster.isDecreed()) {
      return everyone ? Optional.of(DECREE) : Optional.empty();
    }
    if (proven >= roster.majority()) {
      return Optional.of(PROVEN_MAJORITY);
    }
    if (intact >= roster.majority() + 1) {
      return Optional.of(INTACT_MAJORITY_PLUS_ONE);
    }
    if (everyone && intact >= roster.majority()) {
      return Optional.of(WHOLE_ROSTER);
    }
    if (everyone && founding && witnesses.stream().noneMatch(Voter::hasMessages)) {
      return Optional.of(FOUNDING);
    }
    return Optional.empty();
  }

  public String metric() {
    return metric;
  }
}
