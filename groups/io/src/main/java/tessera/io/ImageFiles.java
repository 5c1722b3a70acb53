package tessera.io;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.regex.Pattern;
import tessera.runtime.LogImages.Bounds;

/**
 * The files of the {@link tessera.runtime.LogImages}. An image is an empty file that is named for
 * its bounds, and a segment that outlives its deletion is renamed. Both end in {@code .unreadable},
 * so that an operator can delete them together. The caller syncs the folder.
 */
final class ImageFiles {
  static final String SUFFIX = ".unreadable";

  private static final Pattern NAME =
      Pattern.compile("image-(\\d{1,18})-(\\d{1,18})-(\\d{1,9})-(\\d{1,18})\\.unreadable");

  private final Path directory;
  private final Set<Bounds> images = new CopyOnWriteArraySet<>();

  ImageFiles(Path directory) {
    this.directory = directory;
  }

  void load() throws IOException {
    try (var paths = Files.newDirectoryStream(directory)) {
      for (Path path : paths) {
        var name = NAME.matcher(path.getFileName().toString());
        if (name.matches()) {
          images.add(
              new Bounds(
                  Long.parseLong(name.group(1)),
                  Long.parseLong(name.group(2)),
                  Integer.parseInt(name.group(3)),
                  Long.parseLong(name.group(4))));
        }
      }
    }
  }

  List<Bounds> all() {
    return List.copyOf(images);
  }

  boolean include(long segment) {
    return images.stream().anyMatch(image -> image.includes(segment));
  }

  /** Keeps the image's segments from now on. Its file is yet to be made. */
  void add(Bounds image) {
    images.add(image);
  }

  Path pathOf(Bounds image) {
    return directory.resolve(
        String.format(
            Locale.ROOT,
            "image-%d-%d-%d-%d%s",
            image.firstSegment(),
            image.endSegment(),
            image.endOffset(),
            image.batches(),
            SUFFIX));
  }

  /** Returns the image's segments that exist, in the log or beside it. */
  SortedMap<Long, Path> segmentsOf(Bounds image) throws IOException {
    var found = new TreeMap<Long, Path>();
    for (long segment = image.firstSegment(); image.includes(segment); segment++) {
      for (Path path : List.of(keptPathOf(segment), SegmentFiles.pathOf(directory, segment))) {
        if (CarefulFiles.exists(path)) {
          found.put(segment, path);
        }
      }
    }
    return found;
  }

  void remove(Bounds image) throws IOException {
    images.remove(image);
    Files.deleteIfExists(waiverOf(image));
    Files.deleteIfExists(pathOf(image));
    for (long segment = image.firstSegment(); image.includes(segment); segment++) {
      if (!include(segment)) {
        Files.deleteIfExists(keptPathOf(segment));
      }
    }
  }

  boolean isLastWriteGivenUp(Bounds image) {
    return Files.exists(waiverOf(image));
  }

  /** Returns the empty file that says that the image's last write is given up. */
  Path waiverOf(Bounds image) {
    return Path.of(pathOf(image) + ".last-write-given-up" + SUFFIX);
  }

  private Path keptPathOf(long segment) {
    return Path.of(SegmentFiles.pathOf(directory, segment) + SUFFIX);
  }
}
