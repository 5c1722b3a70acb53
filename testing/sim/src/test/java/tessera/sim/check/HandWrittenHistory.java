package tessera.sim.check;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.api.Event;
import tessera.api.Request;
import tessera.app.StateHash;
import tessera.base.Member;
import tessera.base.ServerId;
import tessera.group.api.Configuration;
import tessera.group.api.GroupId;
import tessera.group.api.Roster;
import tessera.group.api.View;

/** A hand-written history that is fed to all the checkers. It begins with a board on A, B and C. */
final class HandWrittenHistory {
  static final ServerId A = new ServerId("A");
  static final ServerId B = new ServerId("B");
  static final ServerId C = new ServerId("C");
  static final String BOARD = "north";
  static final String INIT = "{\"berths\":[\"B1\"],\"cranes\":[]}";
  static final long TIMEOUT_MILLIS = 5_000;

  private final List<Observer> checkers = Promises.checkers(new ReferenceHistory(), this::nanos);
  private long nanos;
  private int lastId;

  HandWrittenHistory() {
    Call create =
        send(
            A,
            new Request.CreateBoard(BOARD, "berth-plan", 3, "", List.of(), INIT.getBytes(UTF_8)));
    for (ServerId server : List.of(A, B, C)) {
      ReplicaId copy = copy(server);
      tell(checker -> checker.onStarted(server, 1));
      tell(checker -> checker.onOpened(copy));
      tell(checker -> checker.onView(copy, 1, view(1, A, B, C)));
      tell(checker -> checker.onCreated(copy, BOARD));
      tell(checker -> checker.onState(copy, 0, hash(0)));
    }
    answer(create, new Answer.Created(true));
  }

  static ReplicaId copy(ServerId server) {
    return new ReplicaId(server, 1, new GroupId(1), new Roster(List.of(A, B, C)));
  }

  static View view(long number, ServerId... servers) {
    return view(copy(A).roster(), number, servers);
  }

  static View view(Roster roster, long number, ServerId... servers) {
    return new View(
        number,
        Arrays.stream(servers).map(server -> new Member(server, 1)).toList(),
        Configuration.of(roster));
  }

  static StateHash hash(long seq) {
    return new StateHash(1, seq);
  }

  /** Books the only berth for the one second from {@code start}. */
  static Request.Edit booking(int n, long start) {
    String ops =
        String.format(
            Locale.ROOT,
            "[{'op':'book','call':{'id':'c%d','berth':'B1','start':%d,'end':%d,'note':'%s'}}]",
            n,
            start,
            start + 1,
            new Tag(n));
    var part = new Request.Part(BOARD, ops.replace('\'', '"').getBytes(UTF_8));
    return new Request.Edit("subject", "client", n, HonestErrors.EPOCH_MILLIS, 0, List.of(part));
  }

  static Answer confirmed(long seq) {
    return new Answer.Confirmed(Map.of(BOARD, seq));
  }

  static Event.Snapshot emptyBoard() {
    return new Event.Snapshot(BOARD, 0, hash(0), 1, INIT.getBytes(UTF_8), List.of());
  }

  static Event.Edit event(Request.Edit edit, long seq) {
    return new Event.Edit(
        BOARD,
        seq,
        hash(seq),
        1,
        edit.subject(),
        edit.client(),
        edit.n(),
        ReferenceHistory.opsOn(BOARD, edit),
        List.of(),
        1_800_000_000_000L);
  }

  /** The checker must be the first to reject the lie. */
  static void caughtBy(Class<? extends Observer> checker, Runnable lie) {
    assertThatThrownBy(lie::run)
        .isInstanceOfSatisfying(
            Violation.class,
            violation ->
                assertThat(
                        Arrays.stream(violation.getStackTrace())
                            .map(StackTraceElement::getClassName)
                            .filter(name -> !name.equals(Violation.class.getName()))
                            .findFirst())
                    .contains(checker.getName()));
  }

  void tell(Consumer<Observer> event) {
    checkers.forEach(event);
  }

  void pass(long millis) {
    nanos += millis * 1_000_000;
  }

  Call send(ServerId server, Request request) {
    return send(server, request, TIMEOUT_MILLIS);
  }

  Call send(ServerId server, Request request, long timeoutMillis) {
    var call = new Call(++lastId, server, request, nanos, timeoutMillis * 1_000_000);
    tell(checker -> checker.onSent(call));
    return call;
  }

  void answer(Call call, Answer answer) {
    tell(checker -> checker.onAnswered(call, answer));
  }

  void sync(Request.Edit edit, ServerId... servers) {
    for (ServerId server : servers) {
      tell(checker -> checker.onSynced(server, ReferenceHistory.opsOn(BOARD, edit)));
    }
  }

  void apply(ServerId server, Request.Edit edit, long seq) {
    tell(checker -> checker.onMessage(copy(server), seq + 1, ReferenceHistory.opsOn(BOARD, edit)));
    tell(checker -> checker.onApplied(copy(server), BOARD, seq, Tag.of(edit)));
    tell(checker -> checker.onState(copy(server), seq, hash(seq)));
  }

  /** The complete valid history of an edit, which so far only A has applied. */
  Request.Edit confirm(int seq) {
    Request.Edit edit = booking(seq, seq);
    Call call = send(A, edit);
    sync(edit, A, B);
    apply(A, edit, seq);
    answer(call, confirmed(seq));
    return edit;
  }

  Watcher watch(ServerId server, OptionalLong after, boolean local) {
    var watcher = new Watcher(++lastId, server, BOARD, after, local);
    tell(checker -> checker.onWatch(watcher));
    tell(checker -> checker.onWatchAnswered(watcher, new Answer.Watching()));
    return watcher;
  }

  void show(Watcher watcher, Event event) {
    tell(checker -> checker.onShown(watcher, event));
  }

  private long nanos() {
    return nanos;
  }
}
