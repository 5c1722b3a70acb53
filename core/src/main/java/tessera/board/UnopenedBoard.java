package tessera.board;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.base.Decoder;
import tessera.base.Formats;

/**
 * Decides whether a board's own checkpoint waits, on a server whose boards have outgrown its heap,
 * and stands in for its state meanwhile. A survey must still see such a copy and how far it
 * reaches, or an accepted loss could go on without the best log.
 */
final class UnopenedBoard {
  private static final Logger LOG = LoggerFactory.getLogger(UnopenedBoard.class);

  /** The directory never waits, since only it can make room. */
  private static final int DIRECTORY_GROUP = 0;

  private final Board board;
  private final BoardResources resources;
  private boolean isWaiting;
  private String name = "";
  private long seq;
  private long openingBytes;

  UnopenedBoard(Board board, BoardResources resources) {
    this.board = board;
    this.resources = resources;
  }

  boolean isWaiting() {
    return isWaiting;
  }

  String name() {
    return isWaiting ? name : "";
  }

  long seq() {
    return isWaiting ? seq : 0;
  }

  /** See {@link tessera.group.api.Application#postponeCheckpoint}. */
  long postpone(byte[] checkpoint) {
    BoardMemory memory = resources.memory();
    if (!memory.isOutgrown() || board.group().id().number() == DIRECTORY_GROUP) {
      return 0;
    }
    // The exact size is known only by building the state, for which the heap may be too small.
    long bytes = CheckpointSize.roughBytesOf(checkpoint);
    openingBytes = bytes;
    long onOtherLanes = memory.addOpening(bytes) - bytes;
    if (bytes + onOtherLanes <= memory.roomBelowCeiling()) {
      bytes = board.memoryForSnapshot(checkpoint) + memory.roomKeptAtOpening();
    }
    if (board.hasMemoryFor(bytes + onOtherLanes)) {
      close();
      return 0;
    }
    releaseRoom();
    if (!isWaiting) {
      beginToWait(new Decoder(checkpoint));
    }
    return bytes;
  }

  private void beginToWait(Decoder checkpoint) {
    long format = Board.readFormat(checkpoint, resources.format().build());
    if (format < Formats.FIRST_VERSIONED || board.needsLoggedMessages()) {
      // The import of an earlier release's history begins at the start, and needs the checkpoint.
      throw new HeapTooSmallException(resources.memory().advice());
    }
    checkpoint.number(); // The view.
    if (checkpoint.flag()) {
      name = checkpoint.string();
      resources.apps().named(checkpoint.string()); // A missing app stops the start, as ever.
      checkpoint.skipBytes();
      seq = checkpoint.number();
    }
    isWaiting = true;
    resources.memory().addUnopened(1);
    LOG.warn("board {} is not opened here until the heap has room for it", name);
  }

  /**
   * Gives back the room for building the state, which now counts as any other, or was not built.
   */
  void releaseRoom() {
    resources.memory().addOpening(-openingBytes);
    openingBytes = 0;
  }

  void close() {
    resources.memory().addUnopened(isWaiting ? -1 : 0);
    isWaiting = false;
  }
}
