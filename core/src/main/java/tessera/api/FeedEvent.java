package tessera.api;

import tessera.base.Decoder;
import tessera.base.Encoder;

/** An event of the feed of changes. */
public sealed interface FeedEvent {
  /** The approximate size of an event as JSON, without its state or operations. */
  int ENVELOPE_BYTES = 200;

  /** New kinds go last. */
  enum Kind {
    EDIT,
    STATE,
    FATE
  }

  String board();

  default long bytes() {
    return ENVELOPE_BYTES;
  }

  void write(Encoder out);

  static FeedEvent read(Decoder in) {
    return switch (in.choice(Kind.values())) {
      case EDIT -> new Edit(EventCodec.readEdit(in));
      case STATE -> new State(in.choice(State.Reason.values()), CatalogAnswer.State.read(in));
      case FATE -> new Fate(in.string(), in.choice(Fate.Type.values()));
    };
  }

  /** An edit, as the history has it. */
  record Edit(Event.Edit edit) implements FeedEvent {
    @Override
    public String board() {
      return edit.board();
    }

    @Override
    public long bytes() {
      return (long) ENVELOPE_BYTES + edit.opsJson().length;
    }

    @Override
    public void write(Encoder out) {
      EventCodec.writeEdit(edit, out.choice(Kind.EDIT));
    }
  }

  /** A state that replaces the consumer's copy. */
  record State(State.Reason reason, CatalogAnswer.State state) implements FeedEvent {
    /** Why the consumer gets a state. After the last two, edits may be missing. */
    public enum Reason {
      /** It is the board's first. */
      CREATED,
      START,
      /** The history no longer has the edits before it. */
      GONE,
      /** A loss or a restore lies before it. */
      JUMP
    }

    @Override
    public String board() {
      return state.board();
    }

    @Override
    public long bytes() {
      return state.bytes();
    }

    @Override
    public void write(Encoder out) {
      state.writeFields(out.choice(Kind.STATE).choice(reason));
    }
  }

  /** What has become of the board as a whole. */
  record Fate(String board, Fate.Type type) implements FeedEvent {
    /** Clients see these in lower case. */
    public enum Type {
      DELETED,
      UNDELETED,
      PURGED
    }

    @Override
    public void write(Encoder out) {
      out.choice(Kind.FATE).string(board).choice(type);
    }
  }
}
