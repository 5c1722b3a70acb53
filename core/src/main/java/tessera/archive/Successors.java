package tessera.archive;

import java.util.ArrayList;
import java.util.List;
import tessera.base.Decoder;
import tessera.base.Encoder;

/**
 * Says which packs have replaced entries of one stream. A copy in an older pack never counts again,
 * even if the newer pack is lost.
 */
record Successors(List<Successor> all) {
  static final Successors NONE = new Successors(List.of());

  /** They are part of the stream's state, so only the latest are kept. */
  private static final int MOST = 64;

  record Successor(long batch, Ranges ordinals) {}

  Successors plus(long batch, Ranges ordinals) {
    var more = new ArrayList<>(all.subList(all.size() < MOST ? 0 : 1, all.size()));
    more.add(new Successor(batch, ordinals));
    return new Successors(more);
  }

  Successors above(long floor) {
    Ranges gone = Ranges.of(0, floor);
    return new Successors(all.stream().filter(it -> !it.ordinals.minus(gone).isEmpty()).toList());
  }

  Ranges outdatedIn(Pack pack) {
    Ranges outdated = Ranges.NONE;
    for (Successor successor : all) {
      if (successor.batch > pack.name().lastBatch()) {
        outdated = outdated.plus(successor.ordinals);
      }
    }
    return outdated;
  }

  void write(Encoder out) {
    out.list(all, (it, to) -> it.ordinals.write(to.number(it.batch)));
  }

  static Successors read(Decoder in) {
    return new Successors(in.list(from -> new Successor(from.number(), Ranges.read(from))));
  }
}
