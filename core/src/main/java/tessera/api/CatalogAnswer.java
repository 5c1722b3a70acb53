package tessera.api;

import java.util.List;
import java.util.Map;
import tessera.app.StateHash;
import tessera.base.Decoder;
import tessera.base.Encoder;

/** The answer to a {@link CatalogRequest}. */
public sealed interface CatalogAnswer extends Answer {
  /** New kinds go last. */
  enum Kind {
    MARKS,
    RUN,
    JUMP,
    STATE,
    SURVEYED,
    HEADS,
    PAGE,
    MATCHES,
    SUMS,
    REVISION,
    FEED_HEADS
  }

  void write(Encoder out);

  /** Estimates the memory that it takes, as objects or as JSON. */
  default long bytes() {
    return FeedEvent.ENVELOPE_BYTES;
  }

  static CatalogAnswer read(Decoder in) {
    return switch (in.choice(Kind.values())) {
      case MARKS -> new Marks(in.string(), BoardMarks.read(in), in.flag());
      case RUN ->
          new Run(
              EraId.read(in),
              in.list(EventCodec::readEdit),
              in.number(),
              in.choice(Run.End.values()));
      case SUMS -> new Sums(in.list(Sums.Sum::read), in.flag());
      case REVISION -> new Revision(in.number(), in.number());
      case JUMP -> new Jump(in.number());
      case STATE -> State.read(in);
      case SURVEYED -> new Surveyed(in.list(Surveyed.Word::read));
      case HEADS -> Heads.read(in);
      case FEED_HEADS ->
          new FeedHeads(Heads.read(in), FeedHeads.Routes.read(in), SurveyMark.read(in), in.flag());
      case PAGE ->
          new Page(
              in.list(FeedEvent::read), FeedCursor.read(in), in.number(), in.list(Decoder::string));
      case MATCHES ->
          new Matches(in.list(Matches.Match::read), in.flag(), in.flag(), in.list(Decoder::string));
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

  /**
   * The present revision of a board's or the directory's settings.
   *
   * @param ageMillis for at least so long, none of the settings that were asked about has been set
   */
  record Revision(long number, long ageMillis) implements CatalogAnswer {
    @Override
    public void write(Encoder out) {
      out.choice(Kind.REVISION).number(number).number(ageMillis);
    }
  }

  /**
   * Consecutive edits, which may be none.
   *
   * @param lastSeq the board's {@code seq} when the read began
   */
  record Run(EraId era, List<Event.Edit> edits, long lastSeq, Run.End end)
      implements CatalogAnswer {
    /** What a read barrier has shown to follow the edits. */
    public enum End {
      /** More edits may follow. */
      OPEN,
      /** No edit does. */
      PRESENT,
      /** No edit does, and the board is deleted. */
      DELETED
    }

    @Override
    public void write(Encoder out) {
      era.write(out.choice(Kind.RUN));
      out.list(edits, EventCodec::writeEdit).number(lastSeq).choice(end);
    }
  }

  /** No edits lead on from the consumer's place. It needs a state from this {@code seq} on. */
  record Jump(long fromSeq) implements CatalogAnswer {
    @Override
    public void write(Encoder out) {
      out.choice(Kind.JUMP).number(fromSeq);
    }
  }

  /**
   * One of a board's states.
   *
   * @param isFirst whether the board has never had an edit before it
   */
  record State(
      String board, String app, EraId era, long seq, StateHash hash, byte[] json, boolean isFirst)
      implements CatalogAnswer {
    static State read(Decoder in) {
      return new State(
          in.string(),
          in.string(),
          EraId.read(in),
          in.number(),
          EventCodec.readHash(in),
          in.bytes(),
          in.flag());
    }

    @Override
    public long bytes() {
      return (long) FeedEvent.ENVELOPE_BYTES + json.length;
    }

    @Override
    public void write(Encoder out) {
      writeFields(out.choice(Kind.STATE));
    }

    void writeFields(Encoder out) {
      era.write(out.string(board).string(app));
      EventCodec.writeHash(hash, out.number(seq));
      out.bytes(json).flag(isFirst);
    }
  }

  /** What some servers' replicas have said in a survey. */
  record Surveyed(List<Surveyed.Word> words) implements CatalogAnswer {
    /**
     * One replica's word.
     *
     * @param rosterEra tells a side that was declared lost from the board
     * @param labelsDigest is equal for equal labels, and 0 for none
     * @param labelsBytes their heap
     * @param labels empty unless they were asked for
     * @param hits the numbers of the scans for which the board has a match, or may be getting one
     */
    public record Word(
        int group,
        int rosterEra,
        BoardHead head,
        long labelsDigest,
        int labelsBytes,
        Map<String, String> labels,
        List<Integer> hits) {
      private static Word read(Decoder in) {
        return new Word(
            in.int31(),
            in.int31(),
            BoardHead.read(in),
            in.number(),
            in.int31(),
            in.flag() ? BoardMarks.readLabels(in) : Map.of(),
            in.flag() ? in.list(Decoder::int31) : List.of());
      }

      private void write(Encoder out) {
        head.write(out.number(group).number(rosterEra));
        out.number(labelsDigest).number(labelsBytes).flag(!labels.isEmpty());
        if (!labels.isEmpty()) {
          BoardMarks.writeLabels(labels, out);
        }
        out.flag(!hits.isEmpty());
        if (!hits.isEmpty()) {
          out.list(hits, (scan, to) -> to.number(scan));
        }
      }
    }

    @Override
    public void write(Encoder out) {
      out.choice(Kind.SURVEYED).list(words, Word::write);
    }
  }

  /**
   * Boards in the order of their names.
   *
   * @param next the name after which more may follow, or empty
   * @param isFresh whether the survey began after the request
   * @param hasAllNames whether the directory has confirmed that no board was missing then
   */
  record Heads(List<Heads.Entry> entries, String next, boolean isFresh, boolean hasAllNames)
      implements CatalogAnswer {
    /** One board. */
    public record Entry(String board, String app, BoardHead head, Map<String, String> labels) {
      public long bytes() {
        return (long) FeedEvent.ENVELOPE_BYTES + BoardMarks.heapBytesOf(labels);
      }

      private static Entry read(Decoder in) {
        return new Entry(
            in.string(),
            in.string(),
            BoardHead.read(in),
            in.flag() ? BoardMarks.readLabels(in) : Map.of());
      }

      private void write(Encoder out) {
        head.write(out.string(board).string(app));
        out.flag(!labels.isEmpty());
        if (!labels.isEmpty()) {
          BoardMarks.writeLabels(labels, out);
        }
      }
    }

    @Override
    public long bytes() {
      return entries.stream().mapToLong(Entry::bytes).sum();
    }

    private static Heads read(Decoder in) {
      return new Heads(in.list(Entry::read), in.string(), in.flag(), in.flag());
    }

    @Override
    public void write(Encoder out) {
      writeFields(out.choice(Kind.HEADS));
    }

    private void writeFields(Encoder out) {
      out.list(entries, Entry::write).string(next).flag(isFresh).flag(hasAllNames);
    }
  }

  /**
   * The heads of a consumer's boards, and how to reach those.
   *
   * @param isOmitted whether the entries are left out, since they are as in the last answer
   */
  record FeedHeads(Heads heads, FeedHeads.Routes routes, SurveyMark mark, boolean isOmitted)
      implements CatalogAnswer {
    /**
     * The relays of a consumer's boards.
     *
     * @param relays for each, the servers to try
     * @param numbers for each entry of the heads its relay, counted from 1, or 0 for none
     */
    public record Routes(List<List<Report.Site>> relays, List<Integer> numbers) {
      public static final Routes DIRECT = new Routes(List.of(), List.of());

      /** Returns no server if that entry's board is to be asked directly. */
      public List<Report.Site> relayOf(int entry) {
        int number = entry < numbers.size() ? numbers.get(entry) : 0;
        return number > 0 && number <= relays.size() ? relays.get(number - 1) : List.of();
      }

      private static Routes read(Decoder in) {
        return new Routes(in.list(from -> from.list(Report.Site::read)), in.list(Decoder::int31));
      }

      private void write(Encoder out) {
        out.list(relays, (relay, to) -> to.list(relay, Report.Site::write));
        out.list(numbers, (number, to) -> to.number(number));
      }
    }

    @Override
    public long bytes() {
      return heads.bytes();
    }

    @Override
    public void write(Encoder out) {
      heads.writeFields(out.choice(Kind.FEED_HEADS));
      routes.write(out);
      mark.write(out);
      out.flag(isOmitted);
    }
  }

  /** One sum for each glob that was asked. */
  record Sums(List<Sums.Sum> sums, boolean hasBoard) implements CatalogAnswer {
    /** The bytes lack those of the {@code unavailable} boards. */
    public record Sum(long boards, long bytes, long unavailable) {
      private static Sum read(Decoder in) {
        return new Sum(in.number(), in.number(), in.number());
      }
    }

    @Override
    public void write(Encoder out) {
      out.choice(Kind.SUMS)
          .list(
              sums,
              (sum, to) -> to.number(sum.boards()).number(sum.bytes()).number(sum.unavailable()))
          .flag(hasBoard);
    }
  }

  /**
   * A page of the feed.
   *
   * @param behind about how many edits remain
   */
  record Page(List<FeedEvent> events, FeedCursor cursor, long behind, List<String> unavailable)
      implements CatalogAnswer {
    private static final int NAME_BYTES = 64;

    @Override
    public long bytes() {
      return events.stream().mapToLong(FeedEvent::bytes).sum()
          + (long) NAME_BYTES * (cursor.places().size() + unavailable.size());
    }

    @Override
    public void write(Encoder out) {
      cursor.write(out.choice(Kind.PAGE).list(events, FeedEvent::write));
      out.number(behind).list(unavailable, (board, to) -> to.string(board));
    }
  }

  /**
   * What a search has found.
   *
   * @param isSettled whether two rounds in a row have found the same
   */
  record Matches(
      List<Matches.Match> matches, boolean isSettled, boolean isTruncated, List<String> unavailable)
      implements CatalogAnswer {
    public static final int MAX = 200;

    /** Once the calls of an answer have so many bytes, it gets no further ones. */
    public static final int MAX_BYTES = 4 << 20;

    /** One call, as the board had it at that {@code seq}. */
    public record Match(String board, long seq, String item, byte[] json) {
      private static Match read(Decoder in) {
        return new Match(in.string(), in.number(), in.string(), in.bytes());
      }

      private void write(Encoder out) {
        out.string(board).number(seq).string(item).bytes(json);
      }
    }

    @Override
    public long bytes() {
      return matches.stream().mapToLong(match -> match.json().length).sum()
          + (long) FeedEvent.ENVELOPE_BYTES * (matches.size() + unavailable.size());
    }

    @Override
    public void write(Encoder out) {
      out.choice(Kind.MATCHES).list(matches, Match::write).flag(isSettled).flag(isTruncated);
      out.list(unavailable, (board, to) -> to.string(board));
    }
  }
}
