package tessera.group.message;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.group.api.Roster;
import tessera.group.api.View;

/**
 * The conditions under which a set of view-change reports is certain to include, for each safe
 * entry, a member that still has it. The rules assume that at most one disk in a group is an old
 * copy, and that the old and lost disks together are a minority.
 *
 * <p>Each rule for recovery needs, beside any member that is not proven, reports from a majority of
 * other servers, or else from all of them. {@link Admissions} relies on that, and judges each voter
 * before these rules count it.
 *
 * <p>Each also needs one member that has been flushed under this roster, and so has taken over the
 * admissions that were made under earlier ones. A majority was flushed to install the roster, so
 * only a set that relies on a replaced process lacks such a member.
 */
public enum QuorumRule {
  /**
   * A majority of proven members. Any two majorities intersect, and these members have lost
   * nothing.
   */
  PROVEN_MAJORITY("quorum_proven_total"),
  /**
   * One more than a majority of intact members. They share two members with any majority, so one
   * old disk cannot hide an entry.
   */
  INTACT_MAJORITY_PLUS_ONE("quorum_intact_total"),
  /** Every server has reported, and every majority contains a good disk. */
  WHOLE_ROSTER("quorum_whole_roster_total"),
  /**
   * Every server has reported, and none has a message that could be lost. This rule applies only
   * when an operator founds the group.
   */
  FOUNDING("quorum_founding_total"),
  /**
   * A forced reconfiguration: an operator has accepted the loss of entries that only the other
   * servers had, and every survivor has reported.
   */
  FORCED_RECONFIGURATION("quorum_decree_total");

  /** The facts about one member that the rules depend on. */
  public record Voter(LogTrust trust, boolean hasMessages, Standing standing) {
    private static final LogTrust[] TRUSTS = LogTrust.values();

    static Voter read(Decoder in) {
      return new Voter(in.choice(TRUSTS), in.flag(), Standing.read(in));
    }

    void write(Encoder out) {
      standing.write(out.choice(trust).flag(hasMessages));
    }

    public Voter withTrust(LogTrust other) {
      return new Voter(other, hasMessages, standing);
    }

    /** Returns what this member would say of itself after a flush into the view. */
    public Voter flushedInto(View view) {
      var flushed =
          new Standing(standing.copy(), view.number(), view.roster().epoch(), Standing.NOT_VOUCHED);
      return new Voter(LogTrust.PROVEN, hasMessages, flushed);
    }
  }

  private final String metric;

  QuorumRule(String metric) {
    this.metric = metric;
  }

  /** Returns the first rule that these members satisfy. Each must be a different roster server. */
  public static Optional<QuorumRule> metBy(List<Voter> voters, Roster roster, boolean founding) {
    int proven = 0;
    int intact = 0;
    boolean knowsAdmissions = false;
    for (Voter voter : voters) {
      proven += voter.trust() == LogTrust.PROVEN ? 1 : 0;
      intact += voter.trust() != LogTrust.NONE ? 1 : 0;
      knowsAdmissions |= voter.standing().wasFlushedUnder(roster);
    }
    boolean everyone = voters.size() == roster.size();
    if (roster.isDecreed()) {
      return everyone ? Optional.of(FORCED_RECONFIGURATION) : Optional.empty();
    }
    if (knowsAdmissions && proven >= roster.majority()) {
      return Optional.of(PROVEN_MAJORITY);
    }
    if (knowsAdmissions && intact >= roster.majority() + 1) {
      return Optional.of(INTACT_MAJORITY_PLUS_ONE);
    }
    if (knowsAdmissions && everyone && intact >= roster.majority()) {
      return Optional.of(WHOLE_ROSTER);
    }
    if (everyone && founding && voters.stream().noneMatch(Voter::hasMessages)) {
      return Optional.of(FOUNDING);
    }
    return Optional.empty();
  }

  /** Whether these members satisfy {@link #WHOLE_ROSTER}, if all others report an empty disk. */
  public static boolean sufficeBesideLostDisks(List<Voter> voters, Roster roster) {
    var all = new ArrayList<>(voters);
    while (all.size() < roster.size()) {
      all.add(new Voter(LogTrust.NONE, false, Standing.UNKNOWN));
    }
    return metBy(all, roster, false).equals(Optional.of(WHOLE_ROSTER));
  }

  public String metric() {
    return metric;
  }
}
