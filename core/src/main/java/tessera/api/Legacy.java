package tessera.api;

import java.util.List;
import tessera.base.Decoder;
import tessera.base.Encoder;

/**
 * Where a deleted board left off. A board that is given its name starts from here, because other
 * boards and clients know it by name alone: to it, every edit that its predecessor judged is
 * settled. Otherwise a resend would be applied again, also on the edit's other boards.
 *
 * @param clock the last vote that it gave; a late step for that vote must find no new hold
 * @param floorMillis an edit below this {@code at} may have no mark, so a successor decides none
 * @param latestAtMillis the latest {@code at} that it judged
 * @param isAbridged whether the marks were dropped for lack of room
 */
public record Legacy(
    long clock, long floorMillis, long latestAtMillis, List<Mark> marks, boolean isAbridged) {
  public static final Legacy NONE = new Legacy(0, 0, 0, List.of(), false);

  /** The highest {@code n} of one client that had an outcome. */
  public record Mark(String client, long n) {}

  public static Legacy read(Decoder in) {
    return new Legacy(
        in.number(),
        in.number(),
        in.number(),
        in.list(from -> new Mark(from.string(), from.number())),
        in.flag());
  }

  public void write(Encoder out) {
    out.number(clock).number(floorMillis).number(latestAtMillis);
    out.list(marks, (mark, to) -> to.string(mark.client()).number(mark.n())).flag(isAbridged);
  }

  /** About what the marks take as text. */
  public int chars() {
    return marks.stream().mapToInt(mark -> mark.client().length() + 32).sum();
  }

  /**
   * With a floor in the marks' place. That stops only the edits that bear their {@code at}, so the
   * name must also rest until no other can be resent.
   */
  public Legacy withoutMarks() {
    return new Legacy(
        clock, Math.max(floorMillis, latestAtMillis + 1), latestAtMillis, List.of(), true);
  }
}
