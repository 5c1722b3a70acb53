package tessera.io;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import tessera.runtime.LogImages.Bounds;

/**
 * An operator's decision about a stopped server's log whose last write before a loss of power is
 * unreadable. That write may have been acknowledged, so its replicas do not vote until it can be
 * read, their peers have repaired them, or it is given up.
 */
public final class LastWrites {
  private final Path folder;
  private final ImageFiles images;

  /** Takes the folder of a log that no server has open. */
  public LastWrites(Path folder) throws IOException {
    this.folder = folder;
    this.images = new ImageFiles(folder);
    images.load();
  }

  /** Returns whether a start has kept an image of this log, because it could not read a part. */
  public boolean areKept() {
    return !images.all().isEmpty();
  }

  /** Lets later starts take the replicas back from those images without their last writes. */
  public void giveUp() throws IOException {
    for (Bounds image : images.all()) {
      FileChannel.open(images.waiverOf(image), CREATE, WRITE).close();
    }
    try (var names = FileChannel.open(folder)) {
      names.force(true);
    }
  }
}
