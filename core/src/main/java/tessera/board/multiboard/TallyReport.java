package tessera.board.multiboard;

import java.util.ArrayList;
import java.util.List;
import tessera.api.MultiBoardStep;
import tessera.api.Report;
import tessera.board.machine.BoardStateMachine;
import tessera.board.machine.MoveTally;
import tessera.board.machine.SeqJumps;

/** Answers a {@link MultiBoardStep.Tally}, for a replica that is up to date. */
final class TallyReport {
  private TallyReport() {}

  static Report.Tally of(BoardStateMachine machine, SeqJumps jumps, String partner) {
    MoveTally tally = machine.tally();
    return new Report.Tally(
        machine.content().seq(),
        partner.equals(MultiBoardStep.Tally.ALL) ? tally.partners() : List.of(),
        tally.runsWith(partner).stream().map(run -> describe(run, jumps)).toList(),
        machine
            .timestampQueue()
            .pending()
            .filter(prepared -> prepared.part().with().contains(partner))
            .map(prepared -> prepared.part().id())
            .toList(),
        tally.hasOverflowed(),
        tally.lacksOldEdits(),
        tally.hadLossBeforeCounting(),
        tally.isCarriedOver() ? true : null);
  }

  private static Report.Tally.Run describe(MoveTally.Run run, SeqJumps jumps) {
    var spans = new ArrayList<Report.Tally.Span>();
    for (long after = run.firstSeq() - 1; after < run.lastSeq(); ) {
      long last = Math.min(run.lastSeq(), jumps.nextGapFrom(after));
      if (last > after) {
        spans.add(new Report.Tally.Span(after, last));
      }
      after = jumps.skipGapsAfter(last);
    }
    return new Report.Tally.Run(run.ownEra(), run.partnerEra(), run.count(), run.sum(), spans);
  }
}
