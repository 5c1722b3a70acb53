package tessera.group.api;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.base.ServerId;

/** This server's replica of one group, as its {@link Application} uses it. */
public interface Group {
  /** What a replica is good for at the moment. */
  enum Status {
    /** In a working view. */
    MEMBER,
    /** In touch with a majority, and briefly between views. What it is given waits for the next. */
    CHANGING_VIEW,
    /** Out of touch with a working majority. What it has delivered is right, but may be old. */
    STALLED,
    /** Restarted, empty or damaged, and not yet level with its group. It must answer nothing. */
    CATCHING_UP,
    /** Its state is not known to be the majority's. It must answer nothing until that is mended. */
    DIVERGED
  }

  GroupId id();

  /** The latest roster that this replica knows to be installed. */
  Roster roster();

  /**
   * Says what the roster should become. Every member is told, and the sequencer sees to it.
   *
   * @param installed a roster that some member has reported, which this one may not have heard of
   * @param next a successor of it, or null for no change. It lapses once the roster has moved on
   */
  void intend(Roster installed, @Nullable Roster next);

  /** Whether this server is about to be taken off the roster, and should be given no new work. */
  boolean isLeaving();

  /** Takes an operator's word that this server's disk, if whole, is no old copy. */
  void vouch();

  /**
   * Takes an operator's word that all but these servers are gone for good. They go on from the
   * furthest of their logs, and whatever only the others held is lost.
   *
   * @param knownEpoch the latest roster's that any server knows of. This replica may have missed an
   *     earlier decree, whose era the new one must not repeat
   */
  void acceptLoss(List<ServerId> survivors, long knownEpoch);

  Status status();

  /** The view that was delivered last. */
  View view();

  /** Who holds the ordering token, as far as this replica knows. */
  @Nullable ServerId sequencer();

  /** Whether this replica holds it, and so is the one to do what a single member should. */
  boolean isSequencer();

  /** Whether that server last said that it works in a view, with a sequencer that is well. */
  boolean isWorkingAt(ServerId server);

  /** The servers that are missing or unfit, and whose return would let a stalled group go on. */
  List<ServerId> waitingFor();

  /** False while too much awaits delivery, or the disks of this replica or a majority are full. */
  boolean hasRoom();

  /**
   * Multicasts a message of up to 512 KiB. It is delivered at most once, after this replica's
   * earlier ones, and is sent again in each new view until it is or is given up. Callers that can
   * turn work away look at {@link #status} and {@link #hasRoom} first.
   *
   * @return a ticket, by which the message is known when it is delivered here
   */
  long multicast(byte[] message);

  /**
   * Runs the action once this replica has delivered all that any member had delivered when the call
   * was made. If the replica stalls first, {@code stalled} runs instead.
   */
  void afterBarrier(Runnable action, Runnable stalled);

  /** Reads back a delivered message. The callback comes later, with null if it is not kept. */
  void readMessage(long position, Consumer<byte @Nullable []> done);
}
