package tessera.api;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.MalformedException;

/**
 * How far a consumer of the feed has come on each board. The consumer stores it, and servers store
 * nothing.
 *
 * @param lineage that of the cluster, which a restore keeps
 * @param nextBoard where the next page begins, so that boards take turns
 * @param places nobody may change the map
 */
public record FeedCursor(
    int lineage,
    String glob,
    BoardSelection.Part part,
    String nextBoard,
    SortedMap<String, FeedCursor.Place> places) {
  /** With more boards than this, consumers must share them by parts. */
  public static final int MAX_BOARDS = 250_000;

  /** What the consumer has been given of a board. */
  public enum Stage {
    /** Nothing yet. The board existed when the feed began, and starts at its oldest state. */
    AWAITS_OLDEST,
    /** Likewise, but it starts at the place's {@code seq}, which was then the present. */
    AWAITS_PRESENT,
    /** Its state at the place's {@code seq}. */
    PRESENT,
    /** That, and that the board is deleted. */
    DELETED
  }

  /**
   * One board's place. A {@code seq} alone could mean another edit after a loss or a restore, or on
   * a new board of that name.
   */
  public record Place(Stage stage, EraId era, long seq) {
    /** A written-off board has no present, and begins like a new one if it ever returns. */
    public static Place awaiting(BoardHead head, boolean isPresentWanted) {
      return isPresentWanted && head.isKnown()
          ? new Place(Stage.AWAITS_PRESENT, head.era(), head.seq())
          : new Place(Stage.AWAITS_OLDEST, EraId.FIRST, 0);
    }

    public boolean hasBegun() {
      return stage == Stage.PRESENT || stage == Stage.DELETED;
    }

    public boolean isDeleted() {
      return stage == Stage.DELETED;
    }
  }

  /** Reads a cursor, which a client may have made up, or throws a {@link MalformedException}. */
  public static FeedCursor read(Decoder in) {
    FeedCursor cursor = readHead(in);
    List<String> names = readBounded(in, MAX_BOARDS, Decoder::string);
    List<EraId> eras = readBounded(in, names.size(), EraId::read);
    List<Stage> stages = readBounded(in, names.size(), from -> from.choice(Stage.values()));
    List<Integer> eraIndexes = readBounded(in, names.size(), Decoder::int31);
    if (stages.size() != names.size() || eraIndexes.size() != names.size()) {
      throw new MalformedException("columns of different lengths");
    }
    for (int i = 0; i < names.size(); i++) {
      long seq = in.number();
      if (seq < 0 || eraIndexes.get(i) >= eras.size()) {
        throw new MalformedException("not a place");
      }
      cursor.places.put(names.get(i), new Place(stages.get(i), eras.get(eraIndexes.get(i)), seq));
    }
    return cursor;
  }

  /** Reads how many boards a cursor claims to have, from its beginning alone. */
  public static int readBoardCount(Decoder in) {
    readHead(in);
    return Math.min(in.int31(), MAX_BOARDS);
  }

  private static FeedCursor readHead(Decoder in) {
    return new FeedCursor(
        (int) in.fixed64(),
        in.string(),
        BoardSelection.Part.read(in),
        in.string(),
        new TreeMap<>());
  }

  private static <T> List<T> readBounded(Decoder in, int max, Function<Decoder, T> reader) {
    int count = in.int31();
    if (count > max) {
      throw new MalformedException("too many boards");
    }
    return IntStream.range(0, count).mapToObj(unused -> reader.apply(in)).toList();
  }

  /** Writes the places column by column, since that compresses best. */
  public void write(Encoder out) {
    part.write(out.fixed64(lineage).string(glob));
    var eras = new LinkedHashMap<EraId, Integer>();
    places.values().forEach(place -> eras.putIfAbsent(place.era(), eras.size()));
    out.string(nextBoard)
        .list(places.keySet(), (name, to) -> to.string(name))
        .list(eras.keySet(), EraId::write)
        .list(places.values(), (place, to) -> to.choice(place.stage()))
        .list(places.values(), (place, to) -> to.number(requireNonNull(eras.get(place.era()))));
    places.values().forEach(place -> out.number(place.seq()));
  }
}
