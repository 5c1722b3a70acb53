package tessera.api;

import static tessera.base.Invariants.invariant;

import tessera.app.StateHash;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.ServerId;

/**
 * Encodes and decodes an {@link Event} for other servers, and for the log of the directory's
 * mirror.
 */
public final class EventCodec {
  private enum Kind {
    SNAPSHOT,
    /** An edit as disk formats up to 10 logged it. */
    UNTIMED_EDIT,
    VIEW,
    STALLED,
    LIVE,
    PENDING,
    ENDED,
    EDIT,
    SNAPSHOT_IN_ERA,
    DELETED
  }

  private static final Kind[] KINDS = Kind.values();

  private EventCodec() {}

  public static void write(Event event, Encoder out) {
    if (event instanceof Event.Snapshot snapshot && snapshot.namesEra()) {
      writeSnapshotInEra(snapshot, out.choice(Kind.SNAPSHOT_IN_ERA));
    } else if (event instanceof Event.Snapshot snapshot) {
      writeSnapshot(snapshot, out.choice(Kind.SNAPSHOT));
    } else if (event instanceof Event.Edit edit) {
      writeEdit(edit, out.choice(Kind.EDIT));
    } else if (event instanceof Event.View view) {
      out.choice(Kind.VIEW).string(view.board()).number(view.view()).number(view.seq());
      out.list(view.members(), ServerId::write);
    } else if (event instanceof Event.Stalled stalled) {
      out.choice(Kind.STALLED).string(stalled.board()).string(stalled.reason());
    } else if (event instanceof Event.Deleted) {
      out.choice(Kind.DELETED).string(event.board());
    } else if (event instanceof Event.Ended) {
      out.choice(Kind.ENDED).string(event.board());
    } else if (event instanceof Event.Pending pending) {
      out.choice(Kind.PENDING)
          .string(pending.board())
          .list(pending.pending(), EventCodec::writeHeld);
    } else {
      invariant(event instanceof Event.Live, "every event has an encoding");
      out.choice(Kind.LIVE).string(event.board());
    }
  }

  public static Event read(Decoder in) {
    return switch (in.choice(KINDS)) {
      case SNAPSHOT -> readSnapshot(in);
      case SNAPSHOT_IN_ERA -> readSnapshotInEra(in);
      case UNTIMED_EDIT -> readUntimedEdit(in);
      case EDIT -> readEdit(in);
      case VIEW -> new Event.View(in.string(), in.number(), in.number(), in.list(ServerId::read));
      case STALLED -> new Event.Stalled(in.string(), in.string());
      case ENDED -> new Event.Ended(in.string());
      case DELETED -> new Event.Deleted(in.string());
      case LIVE -> new Event.Live(in.string());
      case PENDING -> new Event.Pending(in.string(), in.list(EventCodec::readHeld));
    };
  }

  static void writeSnapshot(Event.Snapshot snapshot, Encoder out) {
    writeHash(snapshot.hash(), out.string(snapshot.board()).number(snapshot.seq()));
    out.number(snapshot.view())
        .bytes(snapshot.stateJson())
        .list(snapshot.pending(), EventCodec::writeHeld);
  }

  static Event.Snapshot readSnapshot(Decoder in) {
    return new Event.Snapshot(
        in.string(),
        in.number(),
        readHash(in),
        in.number(),
        in.bytes(),
        in.list(EventCodec::readHeld));
  }

  static void writeSnapshotInEra(Event.Snapshot snapshot, Encoder out) {
    writeSnapshot(snapshot, out);
    snapshot.era().write(out);
  }

  static Event.Snapshot readSnapshotInEra(Decoder in) {
    return readSnapshot(in).inEra(EraId.read(in));
  }

  static void writeSnapshotWithFacts(Event.Snapshot snapshot, Encoder out) {
    writeSnapshotInEra(snapshot, out);
    BoardFacts facts = snapshot.facts();
    out.flag(facts != null);
    if (facts != null) {
      facts.write(out);
    }
  }

  static Event.Snapshot readSnapshotWithFacts(Decoder in) {
    Event.Snapshot snapshot = readSnapshotInEra(in);
    return in.flag() ? snapshot.with(BoardFacts.read(in)) : snapshot;
  }

  static void writeUntimedEdit(Event.Edit edit, Encoder out) {
    writeHash(edit.hash(), out.string(edit.board()).number(edit.seq()));
    out.number(edit.storedView()).string(edit.subject()).string(edit.client());
    out.number(edit.n()).bytes(edit.opsJson()).list(edit.with(), (board, to) -> to.string(board));
  }

  public static void writeEdit(Event.Edit edit, Encoder out) {
    writeUntimedEdit(edit, out);
    out.number(edit.timeMillis());
  }

  public static Event.Edit readEdit(Decoder in) {
    return readEdit(in, true);
  }

  /** Reads an edit as disk formats up to 10 logged it, and as a backup gets it. */
  public static Event.Edit readUntimedEdit(Decoder in) {
    return readEdit(in, false);
  }

  private static Event.Edit readEdit(Decoder in, boolean hasTime) {
    return new Event.Edit(
        in.string(),
        in.number(),
        readHash(in),
        in.number(),
        in.string(),
        in.string(),
        in.number(),
        in.bytes(),
        in.list(Decoder::string),
        hasTime ? in.number() : 0);
  }

  public static void writeHash(StateHash hash, Encoder out) {
    out.fixed64(hash.high()).fixed64(hash.low());
  }

  public static StateHash readHash(Decoder in) {
    return new StateHash(in.fixed64(), in.fixed64());
  }

  private static void writeHeld(Event.Held held, Encoder out) {
    held.id().write(out);
    out.bytes(held.opsJson());
  }

  private static Event.Held readHeld(Decoder in) {
    return new Event.Held(EditId.read(in), in.bytes());
  }
}
