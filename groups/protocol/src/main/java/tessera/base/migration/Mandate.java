package tessera.base.migration;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.ServerId;

/**
 * What disk formats 8 to 10 recorded of an operator's interventions in a chain of rosters. It is
 * read and written because the directory's hash covers it. Its era and its first time still
 * identify the chain, but no mandate outranks another.
 *
 * @param era the era in which the chain began
 * @param forcedMillis when the forced reconfiguration that began the chain was ordered, or 0 if
 *     there was none or its time was not recorded
 * @param affirmedMillis when an operator last chose to go on with this chain, or with a rival that
 *     this chain has then overruled
 * @param lost the servers that the forced reconfiguration took off the roster, and those of the
 *     loss before if nothing was changed in between.
 * @param keptProgress the progress of the replica that was forced, or null if there was none, and
 *     before disk format 10
 * @param descent the latest forced reconfigurations that led to this chain, its own first. It is
 *     null if the only one left the group's first chain, and before disk format 10.
 * @param chosenMillis when an operator last chose this chain itself, if that was before {@code
 *     affirmedMillis}, and otherwise null
 */
public record Mandate(
    int era,
    long forcedMillis,
    long affirmedMillis,
    List<ServerId> lost,
    @Nullable Long keptProgress,
    @Nullable List<Split> descent,
    @Nullable Long chosenMillis) {
  /** A forced reconfiguration left the chain with this era and time, at that progress. */
  public record Split(int era, long forcedMillis, long keptProgress) {}

  public Mandate {
    lost = List.copyOf(lost);
    descent = descent == null ? null : List.copyOf(descent);
  }

  public static Mandate read(
      Decoder in, boolean hasProgress, boolean hasDescent, boolean hasChoice) {
    return new Mandate(
        in.int31(),
        in.number(),
        in.number(),
        in.list(ServerId::read),
        hasProgress ? in.number() : null,
        hasDescent ? in.list(from -> new Split(from.int31(), from.number(), from.number())) : null,
        hasChoice ? in.number() : null);
  }

  public void write(Encoder out) {
    out.number(era).number(forcedMillis).number(affirmedMillis).list(lost, ServerId::write);
    if (keptProgress != null) {
      out.number(keptProgress);
    }
    if (descent != null) {
      out.list(
          descent,
          (split, to) ->
              to.number(split.era).number(split.forcedMillis).number(split.keptProgress));
    }
    if (chosenMillis != null) {
      out.number(chosenMillis);
    }
  }
}
