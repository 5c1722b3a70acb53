package tessera.board.history;

import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.app.SizedState;
import tessera.base.CopyRoom;
import tessera.board.machine.BoardContent;

/**
 * Makes the {@link Base}s of one lane's boards. A base is made before it is known whether its edit
 * applies. So the last one is kept, and a run of rejected edits does not make it again and again.
 */
final class BaseMaker {
  /**
   * A base for the content with this digest.
   *
   * @param bytes null if the state cannot be written, or is too large
   */
  record Made(BoardContent content, long digest, int stateBytes, byte @Nullable [] bytes) {}

  private static final Logger LOG = LoggerFactory.getLogger(BaseMaker.class);
  private static final CopyRoom.Purpose BASES = new CopyRoom.Purpose("bases", 1);

  /** The JSON, and at worst two packed copies of it. */
  private static final int COPIES = 3;

  private final CopyRoom.Claim room;
  private @Nullable Made last;

  BaseMaker(CopyRoom room) {
    this.room = room.claim(BASES);
  }

  /** Makes a base of the content as it is now, unless that can wait and the heap is short. */
  void prepare(BoardContent content, long previousMillis, boolean canWait) {
    if (last != null && last.content.equals(content) && last.digest == content.knownDigest()) {
      return;
    }
    last = null;
    long memoryBytes = content.state() instanceof SizedState sized ? sized.memoryBytes() : 0;
    if (room.holdAnyway(COPIES * memoryBytes) || memoryBytes == 0 || !canWait) {
      last = make(content, previousMillis, memoryBytes);
    }
    room.hold(last == null || last.bytes == null ? 0 : last.bytes.length);
  }

  private static Made make(BoardContent content, long previousMillis, long memoryBytes) {
    byte[] json;
    try {
      json = content.state().toJson();
    } catch (RuntimeException e) {
      LOG.debug("board {} cannot be written for its history", content.name(), e);
      return new Made(content, content.knownDigest(), 0, null);
    }
    Base base = Base.of(content.state().hash(), previousMillis, memoryBytes, json);
    boolean fits =
        json.length <= Base.MAX_JSON_BYTES && base.packed().length <= Base.MAX_PACKED_BYTES;
    return new Made(content, content.knownDigest(), json.length, fits ? base.toBytes() : null);
  }

  /** Hands over what was prepared for the edit that the content has just applied, if anything. */
  @Nullable Made take(BoardContent content) {
    Made made = last;
    if (made == null || !made.content.equals(content)) {
      return null;
    }
    last = null;
    room.release();
    return made;
  }
}
