package tessera.sim.check;

import static tessera.sim.check.Forgery.A;
import static tessera.sim.check.Forgery.B;
import static tessera.sim.check.Forgery.C;
import static tessera.sim.check.Forgery.caughtBy;
import static tessera.sim.check.Forgery.copy;

import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.base.Encoder;
import tessera.base.ServerId;
import tessera.group.Configuration;
import tessera.group.Roster;
import tessera.group.View;

/** The newcomer C tips the majority for a view, and is erased before that view is delivered. */
final class InstalledRostersTest {
  private static final Roster BEFORE = new Roster(List.of(A, B, new ServerId("D")));
  private static final View JOINT =
      new View(2, Forgery.view(2, A, B, C).members(), new Configuration(BEFORE, BEFORE.with(C)));

  private final InstalledRosters checker = new InstalledRosters(new Witness());

  @Test
  void itsWordStandsIfABadDiskHadTakenTheView() {
    sync(A, B, C);
    spoil();
    retire();
    deliver();
  }

  @Test
  void itsWordFallsIfItErasedTheView() {
    sync(A, B, C);
    retire();
    spoil();
    caughtBy(InstalledRosters.class, this::deliver);
  }

  @Test
  void itsWordFallsIfItErasedAViewThatAnOldDiskHadKept() {
    sync(A, B, C);
    spoil();
    sync(C);
    retire();
    caughtBy(InstalledRosters.class, this::deliver);
  }

  @Test
  void itsWordStandsIfItReadTheViewFromADamagedDisk() {
    sync(A, B, C);
    spoil();
    checker.onDiskDamaged(C);
    sync(C);
    retire();
    deliver();
  }

  @Test
  void itsWordFallsIfItGaveItAfterTheDamage() {
    spoil();
    checker.onDiskDamaged(C);
    sync(A, B, C);
    retire();
    caughtBy(InstalledRosters.class, this::deliver);
  }

  @Test
  void aBadDiskDoesNotStandInForAViewThatWasNeverSynced() {
    sync(A, B);
    spoil();
    caughtBy(InstalledRosters.class, this::deliver);
  }

  private void sync(ServerId... servers) {
    var out = new Encoder();
    JOINT.write(out);
    List.of(servers).forEach(server -> checker.onSynced(server, out.toBytes()));
  }

  private void spoil() {
    checker.onDiskSpoiled(C);
    checker.onSynced(C, new byte[1]); // What recovery reads.
  }

  private void retire() {
    checker.onRetired(copy(C), BEFORE);
  }

  private void deliver() {
    checker.onView(copy(A), 2, JOINT);
  }
}
