package tessera.group.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.group.membership.BareReplica.found;
import static tessera.group.membership.BareReplica.runForSeconds;
import static tessera.group.membership.BareReplica.runUntil;

import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.group.api.Roster;
import tessera.group.message.Admissions;
import tessera.group.message.GroupMessage;
import tessera.group.message.ViewChangeMessage.Propose;
import tessera.group.message.ViewChangeMessage.Recheck;
import tessera.group.message.ViewChangeMessage.Report;
import tessera.group.message.ViewChangeMessage.StillWedged;

/** Tests view changes in which messages and syncs overtake a replica's next step. */
final class LateStepTest {
  private final BareReplica a = new BareReplica("a", 1);
  private BareReplica b = new BareReplica("b", 2);
  private final BareReplica c = new BareReplica("c", 3);
  private final BareReplica d = new BareReplica("d", 4);
  private final BareReplica e = new BareReplica("e", 5);

  @Test
  void aReportGoesOnlyToTheProcessThatAskedForIt() {
    wedgeCForANumberThatTwoProcessesPropose();

    c.sync();

    assertThat(c.sendTo(b)).noneMatch(Report.class::isInstance);
  }

  @Test
  void aRecheckIsAnsweredOnlyToTheProcessThatProposed() {
    long number = wedgeCForANumberThatTwoProcessesPropose();

    b.sendTo(c, new Recheck(number, 1, Admissions.NONE));

    assertThat(c.sendTo(b)).noneMatch(StillWedged.class::isInstance);
  }

  @Test
  void aMemberDoesNotStayWedgedForAnotherProcessThatProposesTheSameNumber() {
    long number = wedgeCForANumberThatTwoProcessesPropose();

    // No quorum can do without C, which will never report for that number.
    runForSeconds(b, c, d, e);

    assertThat(c.group().view().number()).isGreaterThan(number);
  }

  @Test
  void aReportFromAMemberThatKnowsALaterRosterDoesNotCount() {
    proposeDAndLetOnlyTheSyncOfABeMissing();
    a.sync();
    a.step();
    assertThat(a.group().roster().servers()).contains(d.server());

    // C has missed all of that, and proposes under the roster of three.
    b.suspect(a);
    c.suspect(a);
    b.step();
    b.sendTo(c);
    runUntil(() -> c.count("views_proposed_total") == 1, c);
    c.sync();

    // B learns the new roster and reports, and its status still shows the old one.
    a.sendTo(b);
    c.sendTo(b);
    b.sync();
    assertThat(only(Report.class, b.sendTo(c)).rosterEpoch()).isOne();
    c.step();
    assertThat(c.group().roster().epoch()).isZero();
    assertThat(c.sendTo(b)).noneMatch(Recheck.class::isInstance);

    b.step();
    b.sendTo(c);
    c.step();
    assertThat(c.count("coordinators_outdated_total")).isOne();
  }

  @Test
  void aRosterIsNotWithdrawnOnceItsCoordinatorHasSaidThatItIsInstalled() {
    proposeDAndLetOnlyTheSyncOfABeMissing();
    a.sync();
    a.sendTo(b);
    b.step();
    Roster ofFour = b.group().roster();
    assertThat(ofFour.servers()).contains(d.server());

    // A proposal, which comes to nothing, ends A's view before A's next step.
    c.sendTo(a, new Propose(b.group().view().number() + 1, Admissions.NONE));
    a.trust(c);
    for (BareReplica left : List.of(a, c)) {
      left.suspect(b);
      left.suspect(d);
    }
    runForSeconds(a, c);

    assertThat(a.count("rosters_withdrawn_total")).isZero();
    assertThat(c.group().roster()).isEqualTo(ofFour);
  }

  /**
   * B proposes to C alone, and restarts before its promise is on disk. It then proposes the same
   * number, with its own admission. C has had both proposals, but no step or sync since the first.
   */
  private long wedgeCForANumberThatTwoProcessesPropose() {
    found(a, b, c, d, e);
    List.of(b, c, d, e).forEach(member -> member.suspect(a));
    runUntil(() -> b.count("views_proposed_total") == 1, b, c, d, e);
    Propose first = only(Propose.class, b.sendTo(c));

    b = b.restart(6);
    b.suspect(a);
    for (BareReplica member : List.of(c, d, e)) {
      member.meet(b);
      member.sendTo(b);
    }
    runUntil(() -> b.count("views_proposed_total") == 1, b);
    Propose second = only(Propose.class, b.sendTo(c));

    assertThat(second.number()).isEqualTo(first.number());
    assertThat(second.admissions()).isNotEqualTo(first.admissions());
    return first.number();
  }

  /** A logs a view that adds D. B and D have acknowledged it, and C hears nothing. */
  private void proposeDAndLetOnlyTheSyncOfABeMissing() {
    found(a, b, c);
    List.of(a, b, c).forEach(d::meet);
    a.suspect(c);
    Roster ofThree = a.group().roster();
    a.group().intend(ofThree, ofThree.with(d.server()));
    runUntil(() -> a.count("rosters_proposed_total") == 1, a, b, d);

    for (BareReplica member : List.of(b, d)) {
      a.sendTo(member);
      member.step();
      member.sync();
      member.sendTo(a);
    }
    a.step();
    assertThat(a.group().roster()).isEqualTo(ofThree);
  }

  private static <T> T only(Class<T> type, List<GroupMessage> messages) {
    List<T> found = messages.stream().filter(type::isInstance).map(type::cast).toList();
    assertThat(found).hasSize(1);
    return found.get(0);
  }
}
