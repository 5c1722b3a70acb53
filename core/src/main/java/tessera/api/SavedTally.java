package tessera.api;

import java.util.List;
import tessera.base.Decoder;
import tessera.base.Encoder;

/**
 * A board's tally of moves as a backup has it, from which a restored cluster lists the {@link
 * HalfMove}s from before the backup.
 *
 * @param isWhole whether it shows every half move that names the board
 * @param partners the boards to compare it with, including those with which it has no run
 */
public record SavedTally(boolean isWhole, List<String> partners, List<Run> runs) {
  public static final SavedTally UNKNOWN = new SavedTally(false, List.of(), List.of());

  /** Successive moves with one partner, for which both boards voted in the same eras. */
  public record Run(
      String partner,
      long ownEra,
      long partnerEra,
      long count,
      long sum,
      long firstSeq,
      long lastSeq) {
    private static Run read(Decoder in) {
      return new Run(
          in.string(),
          in.number(),
          in.number(),
          in.number(),
          in.fixed64(),
          in.number(),
          in.number());
    }

    private void write(Encoder out) {
      out.string(partner).number(ownEra).number(partnerEra).number(count).fixed64(sum);
      out.number(firstSeq).number(lastSeq);
    }
  }

  public static SavedTally read(Decoder in) {
    return new SavedTally(in.flag(), in.list(Decoder::string), in.list(Run::read));
  }

  public void write(Encoder out) {
    out.flag(isWhole).list(partners, (name, to) -> to.string(name)).list(runs, Run::write);
  }
}
