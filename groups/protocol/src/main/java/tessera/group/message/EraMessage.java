package tessera.group.message;

import tessera.base.Encoder;
import tessera.group.api.Roster;

/** What replicas say about an era that has superseded another, in a {@link MembershipBatch}. */
public sealed interface EraMessage extends GroupMessage {
  /**
   * Says that the sender is frozen. Its peers freeze too, and a member of the successor may answer
   * with a {@link Release}.
   */
  record Frozen(Roster successor) implements EraMessage {
    static final int TAG = 25;

    @Override
    public void write(Encoder out) {
      successor.write(out.number(TAG));
    }
  }

  /** Says that the sender's era does not need a frozen log any more, or needs that server empty. */
  record Release(Roster roster) implements EraMessage {
    static final int TAG = 26;

    @Override
    public void write(Encoder out) {
      roster.write(out.number(TAG));
    }
  }
}
