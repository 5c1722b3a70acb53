package tessera.board;

import java.util.ArrayList;
import java.util.List;
import tessera.app.App;
import tessera.app.BadInputException;
import tessera.base.Decoder;
import tessera.base.Formats;
import tessera.base.MalformedException;
import tessera.berthplan.BerthPlanApp;
import tessera.fuzz.Codec;
import tessera.fuzz.Target;
import tessera.guard.GuardedApp;

/**
 * A board's snapshot: its state, outcomes, holds and commitments. The app is the berth plan, built
 * in or guarded as a user's would be.
 */
public final class BoardSnapshotTarget implements Target, Content.Observer {
  private final List<App> kinds =
      List.of(new BerthPlanApp(), new GuardedApp(new BerthPlanApp(), "1"));
  private final Apps apps = new Apps(kinds);
  private final Codec<Machine> codec =
      Codec.of(in -> read(in, Formats.DISK_WRITTEN), Machine::write);

  private Machine read(Decoder in, long format) {
    return Machine.read(Content.read(in, apps, this), in, format, claim -> {});
  }

  @Override
  public List<byte[]> seeds() {
    var seeds = new ArrayList<byte[]>();
    for (App app : kinds) {
      var content = new Content("n", app, app.create(new byte[0]), 0, this);
      var machine = new Machine(content, new Outcomes(), claim -> {});
      for (Message message : BoardMessageTarget.history()) {
        machine.deliver(message, seeds.size());
        seeds.add(codec.write(machine));
      }
    }
    return seeds;
  }

  @Override
  public boolean feed(byte[] input) {
    boolean isOldest = feed(input, Formats.DISK.oldest());
    return feed(input, Formats.DISK_WRITTEN) || isOldest;
  }

  private boolean feed(byte[] input, long format) {
    Machine machine;
    try {
      machine = read(new Decoder(input), format);
    } catch (MalformedException | BadInputException | MissingAppException e) {
      return false;
    }
    codec.checkRoundTrip(machine);
    return true;
  }

  @Override
  public void onApplied(Content content, Part part) {}

  @Override
  public void onAppFailed(boolean stateChanged) {}

  @Override
  public void onPartLost() {}

  @Override
  public void onPartStuck() {}
}
