package tessera.sim.check;

import java.util.List;
import java.util.function.LongSupplier;

/** All the checkers. */
public final class Promises {
  private Promises() {}

  /** The witness and those who judge by it, in the order in which they must be told of events. */
  public static List<Observer> checkers(Witness witness, LongSupplier nanos) {
    var errors = new HonestErrors(witness, nanos);
    return List.of(
        new OneOrder(),
        new WrongStatesLose(),
        new NoDuplicates(),
        new ViewSynchrony(),
        new MajorityViews(),
        new InstalledRosters(witness),
        new FoundedOnce(),
        new DeletedForGood(witness),
        witness,
        new ConfirmedEditsAreDurable(),
        new CatchUpFirst(),
        new MinorityRefuses(witness, nanos, errors::mayBeStale),
        new ExactlyOnce(witness),
        new AllOrNone(witness),
        new NoCycle(witness),
        new RealTimeOrder(witness),
        new WholeMoves(witness),
        new TrueHolds(witness),
        new TrueAnswers(witness),
        new GaplessWatches(),
        errors,
        new TimelyAnswers(nanos));
  }
}
