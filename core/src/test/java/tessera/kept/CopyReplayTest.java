package tessera.kept;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Answer;
import tessera.api.BackupRequest;
import tessera.api.EditId;
import tessera.app.State;
import tessera.app.StateHash;
import tessera.base.Encoder;
import tessera.board.SlipApp;
import tessera.board.machine.BoardMessage;
import tessera.board.machine.Timestamps;
import tessera.group.api.GroupId;
import tessera.group.api.SetAsideCopy;
import tessera.group.message.LogEntry;
import tessera.group.message.Multicast;
import tessera.group.store.SetAsideCursor;
import tessera.guard.GuardedApp;

final class CopyReplayTest {
  private static final long ROOM_BYTES = 1L << 30;

  @ParameterizedTest
  @ValueSource(longs = {5, SlipApp.NOT_RESTORED, SlipApp.RESTORED_WRONGLY})
  void aBackupGetsAStateThatTheAppCanRebuild(long value) {
    var app = new GuardedApp(new SlipApp(), "1");
    var request = new BackupRequest.Copy("copy");
    SetAsideCopy copy = SetAsideCopy.inPlace(new GroupId(7), "north", 0);
    var replay = new CopyReplay("copy", copy, List.of(app), LongUnaryOperator.identity());
    var create = new BoardMessage.Create("north", app.name(), "0".getBytes(UTF_8));
    byte[] ops = Long.toString(value).getBytes(UTF_8);
    var edit =
        new BoardMessage.Edit(new EditId("s", "c", 1), 0, 0, new Timestamps(0, 0, 0, 7, 0), ops);

    replay.advance(record(1, create), request, ROOM_BYTES);
    replay.advance(record(2, edit), request, ROOM_BYTES);
    replay.advance(new SetAsideCursor.End(true), request, ROOM_BYTES);

    var saved = (Answer.Found) requireNonNull(replay.answer(request));
    State restored = app.fromBackup(saved.snapshot().stateJson());
    assertThat(restored.hash()).isEqualTo(new StateHash(0, value));
  }

  private static SetAsideCursor.Piece record(long position, BoardMessage message) {
    var out = new Encoder();
    var multicast = new Multicast(position, Multicast.Audience.APPLICATION, message.toBytes());
    new LogEntry.Message(position, 1, 0, multicast).write(out);
    return new SetAsideCursor.Piece(out.number(1).toBytes(), false);
  }
}
