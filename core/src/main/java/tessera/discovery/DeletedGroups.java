package tessera.discovery;

import java.util.List;
import org.agrona.collections.IntHashSet;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.group.api.GroupId;
import tessera.log.Ledger;
import tessera.log.Log;

/**
 * The groups of deleted boards whose replica or tombstone this server has erased, kept on disk.
 *
 * <p>A member that missed the deletion still counts on this server's log. If this server opened the
 * group again, it would be a lost disk that no operator knows of, and the board could go on from an
 * old state. The mirror cannot prevent that, because a new excerpt names no earlier deletion.
 *
 * <p>The directory's limit on the boards that a cluster makes in its life bounds this set.
 */
public final class DeletedGroups {
  private static final int LEDGER = 2;

  private final Ledger ledger;
  private final IntHashSet numbers = new IntHashSet();
  private long directorySeq;

  public DeletedGroups(Log log) {
    this.ledger = log.ledger(Log.Namespace.SERVER, LEDGER);
    ledger.replay(this::read, this::read);
    ledger.onCheckpointWanted(this::checkpoint);
  }

  /** The caller erases the group afterwards, so that no crash keeps the erasure alone. */
  public void add(GroupId group, long knownAtSeq) {
    numbers.add(group.number());
    directorySeq = Math.max(directorySeq, knownAtSeq);
    ledger.append(ledger.lastIndex() + 1, encode(List.of(group.number())));
  }

  /** Lets any copy of the directory take these deletions back, since another one made them. */
  void forgetDirectory() {
    directorySeq = 0;
    checkpoint();
  }

  public boolean contains(GroupId group) {
    return numbers.contains(group.number());
  }

  /** A copy of the directory from before this {@code seq} may still list some of these groups. */
  public long directorySeq() {
    return directorySeq;
  }

  private void checkpoint() {
    ledger.replace(ledger.lastIndex() + 1, encode(numbers.stream().sorted().toList()), List.of());
  }

  private byte[] encode(List<Integer> groups) {
    var out = new Encoder().number(directorySeq);
    groups.forEach(out::number);
    return out.toBytes();
  }

  private void read(byte[] bytes) {
    var in = new Decoder(bytes);
    directorySeq = in.number();
    while (in.remaining() > 0) {
      numbers.add(Math.toIntExact(in.number()));
    }
  }
}
