package tessera.runtime;

import java.util.List;

/**
 * Keeps the log as it was when some of it could not be read. No wait proves that a sector is lost,
 * so the log goes on without it, and a later start looks again. An image copies nothing: its
 * segments only outlive their deletion.
 */
public interface LogImages {
  /** Those of a disk that keeps none. */
  LogImages NONE =
      new LogImages() {
        @Override
        public List<Bounds> all() {
          return List.of();
        }

        @Override
        public void add(Bounds image) {}

        @Override
        public Disk open(Bounds image) {
          throw new IllegalArgumentException("no such image");
        }

        @Override
        public void remove(Bounds image) {}
      };

  /**
   * The part of the log that an image consists of.
   *
   * @param endOffset where the log went on in {@code endSegment}
   * @param batches how many batches are known to have been synced before that
   */
  record Bounds(long firstSegment, long endSegment, int endOffset, long batches) {
    public boolean includes(long segment) {
      return segment >= firstSegment && segment < endSegment + (endOffset > 0 ? 1 : 0);
    }
  }

  /** Returns the images, in no order. */
  List<Bounds> all();

  /** Adds an image. That is durable before any later write is. */
  void add(Bounds image);

  /**
   * Returns the image's segments, for reading only. Every sector that fails counts as bad at once.
   * Only recovery may call this.
   */
  Disk open(Bounds image);

  /**
   * Returns whether an operator has said to do without the image's last write, if that stays
   * unreadable. Nobody can tell whether it was synced.
   */
  default boolean isLastWriteGivenUp(Bounds image) {
    return false;
  }

  /** Removes an image, and the deleted segments that no other image includes. */
  void remove(Bounds image);
}
