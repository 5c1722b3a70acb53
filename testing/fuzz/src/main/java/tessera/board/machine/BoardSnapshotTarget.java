package tessera.board.machine;

import java.util.ArrayList;
import java.util.List;
import tessera.app.App;
import tessera.app.BadInputException;
import tessera.base.ByteSource;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.Formats;
import tessera.base.MalformedException;
import tessera.berthplan.BerthPlanApp;
import tessera.board.history.BoardMessageTarget;
import tessera.fuzz.Codec;
import tessera.fuzz.Target;
import tessera.guard.GuardedApp;

/**
 * Fuzzes a board's snapshot: its state, outcomes, holds and committed edits. The app is the berth
 * plan, either built in or guarded as a user's app would be.
 */
public final class BoardSnapshotTarget implements Target, BoardContent.Observer {
  private final List<App> kinds =
      List.of(new BerthPlanApp(), new GuardedApp(new BerthPlanApp(), "1"));
  private final AppRegistry apps = new AppRegistry(kinds);
  private final Codec<BoardStateMachine> codec =
      new Codec<>(
          bytes -> read(new Decoder(bytes), Formats.FIRST_VERSIONED), BoardSnapshotTarget::write);

  private static byte[] write(BoardStateMachine machine) {
    var head = new Encoder();
    var tail = new Encoder();
    ByteSource state = machine.write(head, tail);
    return ByteSource.of(head).followedBy(state).followedBy(ByteSource.of(tail)).readAll();
  }

  private BoardStateMachine read(Decoder in, long format) {
    return BoardStateMachine.read(BoardContent.read(in, apps, this), in, format, prepared -> {});
  }

  @Override
  public List<byte[]> seeds() {
    var seeds = new ArrayList<byte[]>();
    for (App app : kinds) {
      var content = new BoardContent("n", app, app.create(new byte[0]), 0, this);
      var machine = new BoardStateMachine(content, new DedupTable(), prepared -> {});
      for (BoardMessage message : BoardMessageTarget.history()) {
        machine.deliver(message, seeds.size());
        seeds.add(codec.write(machine));
      }
    }
    return seeds;
  }

  @Override
  public boolean feed(byte[] input) {
    boolean isOldest = feed(input, Formats.DISK.oldest());
    return feed(input, Formats.FIRST_VERSIONED) || isOldest;
  }

  private boolean feed(byte[] input, long format) {
    BoardStateMachine machine;
    try {
      machine = read(new Decoder(input), format);
    } catch (MalformedException | BadInputException | MissingAppException e) {
      return false;
    }
    codec.checkRoundTrip(machine);
    return true;
  }

  @Override
  public void onApplied(BoardContent content, EditPart part) {}

  @Override
  public void onAppFailed(boolean stateChanged) {}

  @Override
  public void onPartLost() {}

  @Override
  public void onPartStuck() {}
}
