package tessera.board.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import tessera.api.Answer;
import tessera.api.EditId;
import tessera.api.Eras;
import tessera.api.Event;
import tessera.api.MultiBoardStep;
import tessera.app.StateHash;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.board.machine.BoardMessage;
import tessera.board.machine.Timestamps;
import tessera.board.machine.Vote;
import tessera.fuzz.Codec;
import tessera.fuzz.Target;
import tessera.migration.HistoryRecord;

/**
 * Fuzzes the messages that a board's replicas multicast, and the records of its history. Every
 * input is decoded as both.
 */
public final class BoardMessageTarget implements Target {
  private final Codec<BoardMessage> messages =
      new Codec<>(BoardMessage::read, BoardMessage::toBytes);
  private final Codec<List<HistoryRecord>> historyRecords =
      new Codec<>(HistoryRecord::readAll, BoardMessageTarget::encodeAsFormat10);
  private final Codec<Event.Edit> archivedEdits =
      new Codec<>(
          bytes -> ArchivedEdit.read(new Decoder(bytes), "n", 1, 0),
          edit -> ArchivedEdit.toEntry(1, edit, null).content().rest());

  /**
   * Returns messages that leave a board with both kinds of outcome, a hold, a fence and a committed
   * edit.
   */
  public static List<BoardMessage> history() {
    var rejected = new Answer.Rejected("o", 1, "held", "");
    var moved = new EditId("s", "f", 1);
    Eras eras = Eras.FIRST.with("m", 1);
    return List.of(
        new BoardMessage.Asked(
            new MultiBoardStep.Ask("n", moved, 9, List.of("m", "n", "o"), 2, equip("f"), eras, 7)),
        new BoardMessage.Asked(new MultiBoardStep.Commit("n", moved, 1, 1, eras, 7)),
        new BoardMessage.Asked(new MultiBoardStep.Inquire("n", moved, 7)),
        new BoardMessage.Asked(
            new MultiBoardStep.HandOver(
                "n",
                List.of(
                    new MultiBoardStep.HandOver.Move(
                        moved, 9, 7, new Answer.Confirmed(Map.of("n", 1L)))))),
        new BoardMessage.Asked(new MultiBoardStep.Revoke("n", moved, 1, eras)),
        new BoardMessage.Asked(new MultiBoardStep.Release("n", moved, 1, 0, eras)),
        edit(1, "a"),
        edit(2, "a"),
        new BoardMessage.Decide(edit(3, "b"), List.of(new Vote("o", 4)), null, 0, eras),
        new BoardMessage.Asked(new MultiBoardStep.Commit("n", new EditId("s", "c", 3), 2, 4)),
        new BoardMessage.Decide(edit(4, "c"), List.of(), rejected, 0, eras),
        new BoardMessage.Asked(
            new MultiBoardStep.Ask(
                "n", new EditId("s", "d", 1), 9, List.of("m", "n"), 2, equip("d"))),
        new BoardMessage.Asked(new MultiBoardStep.Fence("n", new EditId("s", "e", 1))),
        new BoardMessage.Decide(edit(5, "g"), List.of(new Vote("m", 4)), null, 0, eras),
        new BoardMessage.Carrier(
            List.of(new BoardMessage.Asked(new MultiBoardStep.Release("n", moved, 1, 0, eras))),
            edit(6, "h")),
        new BoardMessage.Edit(
            new EditId("s", "c", 7),
            9,
            0,
            new Timestamps(3, 2, 1, 30),
            "[{\"op\":\"cancel\",\"id\":\"a\",\"ifVersion\":-6}]".getBytes(UTF_8),
            true,
            false,
            7,
            6),
        new BoardMessage.Seal());
  }

  private static BoardMessage.Edit edit(long n, String berth) {
    return new BoardMessage.Edit(
        new EditId("s", "c", n),
        9,
        0,
        new Timestamps(3, 2, 1, 30),
        equip(berth),
        true,
        false,
        n,
        0);
  }

  private static byte[] equip(String berth) {
    return ("[{\"op\":\"equip\",\"addBerths\":[\"" + berth + "\"]}]").getBytes(UTF_8);
  }

  private static byte[] encodeAsFormat10(List<HistoryRecord> notes) {
    var out = new Encoder();
    for (HistoryRecord note : notes) {
      if (note.part() != null) {
        note.part().write(out.number(-2));
      }
      out.number(note.position()).number(note.messageBytes()).number(note.view());
      out.fixed64(note.hash().high()).fixed64(note.hash().low());
    }
    return out.toBytes();
  }

  @Override
  public List<byte[]> seeds() {
    return Stream.concat(
            history().stream().map(messages::write),
            Stream.of(
                messages.write(new BoardMessage.Create("n", "json", new byte[2])),
                encodeAsFormat10(List.of(new HistoryRecord(1, 2, 3, StateHash.ZERO, null)))))
        .toList();
  }

  @Override
  public boolean feed(byte[] input) {
    return Codec.feedAll(input, messages, historyRecords, archivedEdits);
  }
}
