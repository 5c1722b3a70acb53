package tessera.archive;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Names a pack by the batches whose entries it has. Batches are numbered in the order of their
 * writing, so the names alone say which of two packs is newer, and which a merge has replaced.
 */
record PackName(long firstBatch, long lastBatch) {
  private static final Pattern FILE = Pattern.compile("([1-9]\\d{0,17})-([1-9]\\d{0,17})\\.pack");

  static Optional<PackName> parse(String file) {
    Matcher name = FILE.matcher(file);
    return name.matches()
        ? Optional.of(new PackName(Long.parseLong(name.group(1)), Long.parseLong(name.group(2))))
        : Optional.empty();
  }

  String file() {
    return firstBatch + "-" + lastBatch + ".pack";
  }

  /** Returns about how many merges of so many packs it took to make this one. */
  int generation(int fanIn) {
    int generation = 0;
    for (long batches = lastBatch - firstBatch + 1; batches >= fanIn; batches /= fanIn) {
      generation++;
    }
    return generation;
  }

  /** Returns a number that tells this place in this pack from others. */
  int placeOf(long offset) {
    return Long.hashCode(((firstBatch * 1_000_003 + lastBatch) << 28) + offset);
  }
}
