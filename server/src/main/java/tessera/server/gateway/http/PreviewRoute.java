package tessera.server.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static tessera.server.gateway.json.ClientRequest.ABSENT;
import static tessera.server.gateway.json.DiffRequest.MAX_STEP_BYTES;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.BoardFacts;
import tessera.api.CatalogAnswer;
import tessera.api.CatalogRequest;
import tessera.api.Event;
import tessera.api.PastRequest;
import tessera.api.Request;
import tessera.app.Change;
import tessera.server.gateway.connection.RequestValidator;
import tessera.server.gateway.http.HistoryCheck.Span;
import tessera.server.gateway.json.DiffRequest.Side;
import tessera.server.gateway.json.JsonWriter;
import tessera.server.gateway.json.PreviewRequest;

/**
 * Handles {@code POST /v1/previews}, which prepares an undo, a copy, an apply, a revert or an
 * import against the present state. The commands and the page only show its answer, and send it.
 */
final class PreviewRoute {
  /** A move's parts have their own boards' times, which are this close unless a clock is wrong. */
  private static final long MOVE_SPAN_MILLIS = 600_000;

  /** Labels can name each other in a circle. */
  private static final int MAX_SOURCES = 4;

  private record Part(String board, long seq, List<byte[]> steps, boolean isGuarded) {}

  private final HttpRoutes.Exchange exchange;
  private final RequestValidator bearer;
  private final Errand errand;
  private final StateComparer states;
  private final List<Part> parts = new ArrayList<>();
  private final List<String> warnings = new ArrayList<>();

  private PreviewRoute(HttpRoutes.Exchange exchange) {
    this.exchange = exchange;
    this.bearer = exchange.bearer();
    this.errand = exchange.beginErrand();
    this.states = new StateComparer(errand, bearer);
  }

  static void preview(HttpRoutes.Exchange exchange) {
    var route = new PreviewRoute(exchange);
    exchange.message();
    exchange.markAsRead();
    byte[] body = exchange.body();
    route.errand.compute(body.length, () -> PreviewRequest.read(body), route::begin);
  }

  private void begin(PreviewRequest request) {
    errand.setTimeout(request.timeoutMillis());
    Side side = request.side();
    switch (request.kind()) {
      case UNDO -> undo(bearer.readable(side.board), side.seq);
      case COPY -> copy(side);
      case APPLY -> apply(bearer.readable(side.board), side.seq, request.board());
      case TO -> overwrite(bearer.readable(request.board()), side);
    }
  }

  private void overwrite(String board, Side to) {
    states.read(
        board,
        ABSENT,
        present ->
            states.resolve(
                present,
                to,
                (toJson, toSeq) ->
                    states.overwrite(
                        present,
                        toJson,
                        change -> {
                          var check = new HistoryCheck(errand, change);
                          Runnable end = () -> finish(present, change, check, json -> {});
                          if (board.equals(to.board)) {
                            check.findMovesInRevert(board, toSeq, present.seq(), end);
                          } else {
                            // A file does not say how old it is.
                            check.findMoves(
                                Span.of(board, PastRequest.OPEN, present.seq()),
                                () -> checkSources(board, check, MAX_SOURCES, end));
                          }
                        })));
  }

  /** A copy shares the past of the board that it was made from, which may be a copy too. */
  private void checkSources(String board, HistoryCheck check, int left, Runnable then) {
    errand.askUnlessInvalid(
        new CatalogRequest.ReadMarks(board),
        CatalogAnswer.Marks.class,
        found -> {
          CopyOrigin origin = CopyOrigin.ifAny(found.marks().labels());
          if (origin == null || left == 0 || !bearer.rights().mayRead(origin.board())) {
            then.run();
            return;
          }
          errand.askUnlessInvalid(
              new CatalogRequest.ReadMarks(origin.board()),
              CatalogAnswer.Marks.class,
              exists ->
                  check.findArrivalsIn(
                      origin.board(),
                      origin.seq(),
                      () -> checkSources(origin.board(), check, left - 1, then)),
              then);
        },
        then);
  }

  private void copy(Side source) {
    errand.ask(
        bearer.stateOf(source.board, source.seq, source.asOf),
        Answer.Past.class,
        past -> {
          var origin = new CopyOrigin(past.board(), past.seq(), CopyOrigin.NEVER);
          states.compute(
              past.app(),
              StateComparer.weightOf(past.stateJson()),
              app -> {
                byte[] empty = app.create("{}".getBytes(UTF_8)).toJson();
                List<byte[]> steps = app.diff(empty, past.stateJson(), MAX_STEP_BYTES);
                // Even the copy of an empty board needs a first edit that tells its origin.
                return steps.isEmpty() ? List.of(app.blankEdit()) : steps;
              },
              steps -> {
                parts.add(new Part(past.board(), past.seq(), steps, false));
                respond(json -> json.field("app", past.app()).field("client", origin.client()));
              });
        });
  }

  private void undo(String board, long seq) {
    editAt(
        board,
        seq,
        edit -> {
          if (edit == null) {
            throw Errand.notPossible(board + " has no edit " + seq);
          }
          undoPart(edit, () -> undoOtherParts(edit, 0));
        });
  }

  /** A move is taken back whole or not at all, so no other move can be halved by that. */
  private void undoPart(Event.Edit edit, Runnable then) {
    String board = edit.board();
    long seq = edit.seq();
    states.read(
        board,
        seq,
        from ->
            states.read(
                board,
                seq - 1,
                to ->
                    states.merge(
                        board,
                        from,
                        to,
                        (present, change) -> {
                          var check = new HistoryCheck(errand, change);
                          Span later = Span.of(board, seq, present.seq());
                          Runnable end = () -> add(present, change, check, then);
                          Runnable moves =
                              edit.with().isEmpty() ? () -> check.findMoves(later, end) : end;
                          check.requireNoShifts(
                              new Span(board, seq - 1, seq, true, it -> true),
                              () -> check.requireNoShifts(later, moves));
                        })));
  }

  private void undoOtherParts(Event.Edit move, int index) {
    if (index < move.with().size()) {
      String other = bearer.readable(move.with().get(index));
      findPart(
          move,
          other,
          PastRequest.OPEN,
          new ArrayList<>(),
          part -> undoPart(part, () -> undoOtherParts(move, index + 1)));
      return;
    }
    for (Part part : parts.size() > 1 ? parts : List.<Part>of()) {
      if (part.steps().size() > 1) {
        throw Errand.notPossible("that move is too large to be taken back in one edit");
      } else if (!part.isGuarded()) {
        warnings.add(
            "the part on %s is too large to be guarded, so it may overwrite an edit made just then"
                .formatted(part.board()));
      }
    }
    respond(json -> {});
  }

  private void findPart(
      Event.Edit move,
      String board,
      long after,
      List<Event.Edit> found,
      Consumer<Event.Edit> then) {
    boolean isDated = move.timeMillis() > MOVE_SPAN_MILLIS;
    long since = isDated ? move.timeMillis() - MOVE_SPAN_MILLIS : PastRequest.OPEN;
    long until = isDated ? move.timeMillis() + MOVE_SPAN_MILLIS : PastRequest.OPEN;
    errand.ask(
        new PastRequest.Filter(
            board, after, Integer.MAX_VALUE, since, until, move.subject(), "", true, null),
        Answer.Edits.class,
        page -> {
          page.events().stream()
              .filter(it -> it.client().equals(move.client()) && it.n() == move.n())
              .forEach(found::add);
          if (page.next() != Answer.Edits.END) {
            findPart(move, board, page.next(), found, then);
          } else if (found.size() == 1) {
            then.accept(found.get(0));
          } else {
            throw Errand.notPossible(
                "the history of " + board + " does not tell its part of that move");
          }
        });
  }

  private void editAt(String board, long seq, Consumer<Event.@Nullable Edit> then) {
    errand.ask(
        new Request.History(board, Math.max(0, seq - 1), 1),
        Answer.Edits.class,
        page ->
            then.accept(
                page.events().stream().filter(it -> it.seq() == seq).findAny().orElse(null)));
  }

  private void apply(String copy, long ifSeq, @Nullable String named) {
    errand.ask(
        new Request.Read(copy, OptionalLong.empty()),
        Answer.Found.class,
        found -> {
          Event.Snapshot now = found.snapshot();
          BoardFacts facts = now.facts();
          if (facts == null) {
            throw Errand.notPossible("this needs `tessera upgrade finalize`");
          } else if (ifSeq != ABSENT && ifSeq != now.seq()) {
            throw Errand.notPossible(
                "%s has changed: it is at seq %d, not %d".formatted(copy, now.seq(), ifSeq));
          }
          CopyOrigin origin = CopyOrigin.of(copy, facts.labels());
          var to = new Answer.Past(copy, facts.app(), now.seq(), now.hash(), 0, now.stateJson());
          Runnable merge = () -> apply(origin, to);
          if (named == null) {
            requireProof(origin, to, merge);
          } else if (named.equals(origin.board())) {
            merge.run();
          } else {
            throw Errand.notPossible(
                "the label of %s names %s, and not %s".formatted(copy, origin.board(), named));
          }
        });
  }

  /** A copy whose first edit names no origin must at least have begun like its label's board. */
  private void requireProof(CopyOrigin origin, Answer.Past copy, Runnable then) {
    Consumer<Boolean> judge =
        isProven -> {
          if (!isProven) {
            throw Errand.notPossible(
                ("the label of %s names %s, but its history does not show that it was copied from"
                        + " that; if it was, name the board with --to")
                    .formatted(copy.board(), origin));
          }
          then.run();
        };
    errand.askUnlessGone(
        new Request.History(copy.board(), 0, 1),
        Answer.Edits.class,
        page -> {
          String client = page.events().isEmpty() ? "" : page.events().get(0).client();
          if (CopyOrigin.isCopyingClient(client)) {
            judge.accept(client.equals(origin.client()));
          } else {
            states.read(
                origin.board(),
                origin.seq(),
                source ->
                    states.read(
                        copy.board(),
                        Math.min(1, copy.seq()),
                        first -> states.areAlike(source, first, judge)));
          }
        },
        () -> judge.accept(false));
  }

  private void apply(CopyOrigin origin, Answer.Past copy) {
    boolean isFirst = origin.appliedSeq() == CopyOrigin.NEVER;
    var own =
        new Span(
            copy.board(),
            isFirst ? 0 : origin.appliedSeq(),
            copy.seq(),
            true,
            edit -> !CopyOrigin.isCopyingClient(edit.client()));
    states.read(
        isFirst ? origin.board() : copy.board(),
        isFirst ? origin.seq() : origin.appliedSeq(),
        from ->
            states.merge(
                origin.board(),
                from,
                copy,
                (present, change) -> {
                  var check = new HistoryCheck(errand, change);
                  Span later = Span.of(origin.board(), origin.seq(), present.seq());
                  Runnable end =
                      () ->
                          finish(present, change, check, json -> json.field("copySeq", copy.seq()));
                  Runnable moves = () -> check.findMoves(own, () -> check.findMoves(later, end));
                  check.requireNoShifts(own, () -> check.requireNoShifts(later, moves));
                }));
  }

  private void add(Answer.Past present, Change change, HistoryCheck check, Runnable then) {
    parts.add(new Part(present.board(), present.seq(), change.steps(), change.isGuarded()));
    warnings.addAll(check.warnings());
    then.run();
  }

  private void finish(
      Answer.Past present, Change change, HistoryCheck check, Consumer<JsonWriter> fields) {
    add(present, change, check, () -> respond(fields));
  }

  private void respond(Consumer<JsonWriter> fields) {
    exchange.respond(
        HttpResponses.ok(
            json -> {
              fields.accept(json);
              json.name("parts").beginArray();
              for (Part part : parts) {
                json.beginObject().field("board", part.board()).field("seq", part.seq());
                json.field("isGuarded", part.isGuarded()).name("steps").beginArray();
                part.steps().forEach(json::raw);
                json.endArray().endObject();
              }
              json.endArray().name("warnings").beginArray();
              warnings.forEach(json::string);
              json.endArray();
            }));
  }
}
