package tessera.group.api;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.ServerId;

/**
 * The operator's statements on which a chain of rosters rests. A forced reconfiguration starts a
 * new chain, and the servers that it left out may go on with the old one or start another. Neither
 * side hears of the other, so only the wall clocks can tell which the operator chose last.
 *
 * @param era the era in which the chain began
 * @param forcedMillis when the forced reconfiguration that began the chain was ordered, or 0 if
 *     there was none or its time was not recorded
 * @param affirmedMillis when an operator last chose to go on with this chain, or with a rival that
 *     this chain has then overruled
 * @param lost the servers that the forced reconfiguration took off the roster, and those of the
 *     loss before if nothing was changed in between. A working rival is looked for among them.
 * @param keptProgress the {@link Application#progress} of the replica that was forced, or null if
 *     there was none, and before disk format 9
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
  /** Two chains whose common past lies further back count as unrelated. */
  private static final int MAX_DESCENT = 8;

  /** A forced reconfiguration left the chain with this era and time, at that progress. */
  public record Split(int era, long forcedMillis, long keptProgress) {
    boolean leaves(Mandate chain) {
      return era == chain.era && forcedMillis == chain.forcedMillis;
    }

    boolean leavesSameChainAs(Split other) {
      return era == other.era && forcedMillis == other.forcedMillis;
    }
  }

  public Mandate {
    lost = List.copyOf(lost);
    descent = descent == null ? null : List.copyOf(descent);
  }

  static Mandate read(Decoder in, boolean hasProgress, boolean hasDescent, boolean hasChoice) {
    return new Mandate(
        in.int31(),
        in.number(),
        in.number(),
        in.list(ServerId::read),
        hasProgress ? in.number() : null,
        hasDescent ? in.list(from -> new Split(from.int31(), from.number(), from.number())) : null,
        hasChoice ? in.number() : null);
  }

  void write(Encoder out) {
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

  /** Returns the known forced reconfigurations that led to this chain, the latest first. */
  List<Split> splits() {
    if (descent != null) {
      return descent;
    }
    return keptProgress == null ? List.of() : List.of(new Split(0, 0, keptProgress));
  }

  /** Returns the mandate of a chain that is forced from this one. */
  Mandate forced(int newEra, long millis, List<ServerId> newlyLost, long progress) {
    var splits = new ArrayList<>(splits());
    splits.add(0, new Split(era, forcedMillis, progress));
    List<Split> latest = splits.subList(0, Math.min(splits.size(), MAX_DESCENT));
    boolean isFirst = era == 0 && forcedMillis == 0;
    return new Mandate(newEra, millis, millis, newlyLost, progress, isFirst ? null : latest, null);
  }

  Mandate withLost(List<ServerId> servers) {
    return new Mandate(
        era, forcedMillis, affirmedMillis, servers, keptProgress, descent, chosenMillis);
  }

  Mandate affirmedAt(long millis) {
    return dated(Math.max(affirmedMillis, millis), Math.max(ownMillis(), millis));
  }

  Mandate inheriting(long millis) {
    return dated(Math.max(affirmedMillis, millis), ownMillis());
  }

  /** Returns when an operator last chose this chain itself, or 0. */
  long ownMillis() {
    return chosenMillis != null ? chosenMillis : affirmedMillis;
  }

  private Mandate dated(long affirmed, long chosen) {
    return new Mandate(
        era,
        forcedMillis,
        affirmed,
        lost,
        keptProgress,
        descent,
        chosen < affirmed ? chosen : null);
  }
}
