package tessera.server.gateway.http;

import static java.util.Objects.requireNonNull;
import static tessera.server.gateway.json.ClientRequest.ABSENT;
import static tessera.server.gateway.json.DiffRequest.MAX_STEP_BYTES;

import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import tessera.api.Answer;
import tessera.app.BadInputException;
import tessera.app.Change;
import tessera.app.ConflictException;
import tessera.app.DiffTooLargeException;
import tessera.app.MergingApp;
import tessera.app.TabularApp;
import tessera.server.gateway.connection.RequestValidator;
import tessera.server.gateway.json.DiffRequest.Side;
import tessera.server.gateway.json.RequestDeniedException;

/** The steps of an {@link Errand} that read whole states, and have their app compare them. */
record StateComparer(Errand errand, RequestValidator bearer) {
  private static final int BYTES_PER_VALUE = 20;
  private static final int MAX_VALUES = 1 << 18;

  /** Reads the present state if {@code seq} is absent. */
  void read(String board, long seq, Consumer<Answer.Past> then) {
    errand.ask(bearer.stateOf(board, seq, ABSENT), Answer.Past.class, then);
  }

  /** Goes on with the JSON of the state that a side stands for, and its {@code seq} if any. */
  void resolve(Answer.Past from, Side to, ObjLongConsumer<byte[]> then) {
    String csv = to.csv;
    if (to.board != null) {
      errand.ask(
          bearer.stateOf(to.board, to.seq, to.asOf),
          Answer.Past.class,
          other -> then.accept(ofSameApp(from, other).stateJson(), other.seq()));
    } else if (csv != null) {
      errand.withApp(
          from.app(),
          TabularApp.class,
          "tables",
          app ->
              errand.compute(
                  (long) from.stateJson().length + csv.length(),
                  () -> judging(() -> app.withCsv(from.stateJson(), csv)),
                  toJson -> then.accept(toJson, ABSENT)));
    } else {
      then.accept(requireNonNull(to.stateJson), ABSENT);
    }
  }

  void overwrite(Answer.Past from, byte[] toJson, Consumer<Change> then) {
    compute(
        from.app(),
        weightOf(from.stateJson()) + weightOf(toJson),
        app -> app.overwrite(from.stateJson(), toJson, MAX_STEP_BYTES),
        then);
  }

  void areAlike(Answer.Past one, Answer.Past other, Consumer<Boolean> then) {
    overwrite(
        one, ofSameApp(one, other).stateJson(), change -> then.accept(change.steps().isEmpty()));
  }

  /** The board is read last, so that it has the least time to change before the edit arrives. */
  void merge(String board, Answer.Past from, Answer.Past to, BiConsumer<Answer.Past, Change> then) {
    read(
        board,
        ABSENT,
        present -> {
          byte[] fromJson = ofSameApp(present, from).stateJson();
          byte[] toJson = ofSameApp(present, to).stateJson();
          compute(
              present.app(),
              weightOf(fromJson) + weightOf(toJson) + weightOf(present.stateJson()),
              app -> {
                try {
                  return app.merge(fromJson, toJson, present.stateJson(), MAX_STEP_BYTES);
                } catch (ConflictException e) {
                  throw Errand.notPossible(
                      "a later edit of " + board + " is in the way: " + e.getMessage());
                }
              },
              change -> then.accept(present, change));
        });
  }

  <T> void compute(String appName, long bytes, Function<MergingApp, T> work, Consumer<T> then) {
    errand.withApp(
        appName,
        MergingApp.class,
        "diffs",
        app -> errand.compute(bytes, () -> judging(() -> work.apply(app)), then));
  }

  /** A parsed value of one digit takes as much heap as a long text, so values count too. */
  static long weightOf(byte[] json) {
    int commas = 0;
    for (int i = 0; i < json.length && commas < MAX_VALUES; i++) {
      commas += json[i] == ',' ? 1 : 0;
    }
    return json.length + (long) BYTES_PER_VALUE * commas;
  }

  private static Answer.Past ofSameApp(Answer.Past one, Answer.Past other) {
    if (!one.app().equals(other.app())) {
      throw Errand.notPossible(one.board() + " and " + other.board() + " have different apps");
    }
    return other;
  }

  private static <T> T judging(Supplier<T> work) {
    try {
      return work.get();
    } catch (BadInputException e) {
      throw RequestDeniedException.malformed(String.valueOf(e.getMessage()));
    } catch (DiffTooLargeException e) {
      throw new RequestDeniedException(
          Answer.Invalid.Reason.TOO_LARGE, String.valueOf(e.getMessage()));
    }
  }
}
