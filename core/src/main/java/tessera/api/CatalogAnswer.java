package tessera.api;

import tessera.base.Decoder;
import tessera.base.Encoder;

/** The answer to a {@link CatalogRequest}. */
public sealed interface CatalogAnswer extends Answer {
  /** New kinds go last. */
  enum Kind {
    MARKS
  }

  void write(Encoder out);

  static CatalogAnswer read(Decoder in) {
    return switch (in.choice(Kind.values())) {
      case MARKS -> new Marks(in.string(), BoardMarks.read(in), in.flag());
    };
  }

  /**
   * A board's marks.
   *
   * @param hasHolds whether a multi-board edit may yet change the board, even if it is deleted
   */
  record Marks(String board, BoardMarks marks, boolean hasHolds) implements CatalogAnswer {
    @Override
    public void write(Encoder out) {
      marks.write(out.choice(Kind.MARKS).string(board));
      out.flag(hasHolds);
    }
  }
}
