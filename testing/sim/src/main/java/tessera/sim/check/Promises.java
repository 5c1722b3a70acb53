package tessera.sim.check;

import java.util.List;
import java.util.function.LongSupplier;

/** The list of all checkers. */
public final class Promises {
  private Promises() {}

  /**
   * Returns the reference history and the checkers that use it, in the order in which they must
   * receive events.
   */
  public static List<Observer> checkers(ReferenceHistory reference, LongSupplier nanos) {
    var errors = new HonestErrors(reference, nanos);
    return List.of(
        new OneOrder(),
        new WrongStatesLose(),
        new NoDuplicates(),
        new ViewSynchrony(),
        new OneLanePerHost(),
        new MajorityViews(),
        new InstalledRosters(reference),
        new FoundedOnce(),
        new DeletedForGood(reference),
        new TrueDeletions(reference),
        new TrueFeeds(reference),
        reference,
        new ConfirmedEditsAreDurable(),
        new CatchUpFirst(),
        new MinorityRefuses(reference, nanos, errors::mayBeStale),
        new ExactlyOnce(reference),
        new OneEditPerName(reference, errors),
        new ClientOrder(reference),
        new AllOrNone(reference),
        new NoCycle(reference),
        new RealTimeOrder(reference),
        new WholeMoves(reference),
        new TrueHolds(reference),
        new TrueAnswers(reference),
        new TruePast(reference),
        new GaplessWatches(reference),
        new OneEditPerSeq(reference),
        new AgreedTimes(nanos),
        errors,
        new TimelyAnswers(nanos));
  }
}
