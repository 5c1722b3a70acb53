package tessera.group;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tessera.base.Member;

/**
 * Leads a view change: propose, gather the reports, recheck them, cut, and fetch up to the cut. It
 * then logs the new view as its sequencer, and its standing tells the others to flush.
 *
 * <p>It waits for a quorum and nobody else. The view names all who were invited, and the slow ones
 * flush when they get to it. Such a one may have forgotten a higher promise, but its incarnation is
 * older than every report here, so the quorum has someone in it who would have remembered.
 */
final class Coordinating implements Phase {
  /** A last resort. Giving up a change that is merely slow adds work where there is too much. */
  private static final long GIVE_UP_NANOS = SECONDS.toNanos(15);

  private final long number;
  private final Roster roster;
  private final @Nullable Roster wanted;
  private final boolean founding;

  private final Peers peers;
  private final Transcript transcript;
  private final Fetcher fetcher;
  private final Waker waker;
  private final GroupCounters counters;
  private final Reports reports;
  private final Map<Peer, Member> invited = new LinkedHashMap<>();
  private final long proposedNanos;

  private Reports.@Nullable Cut cut;
  private boolean hasFetched;

  Coordinating(
      List<Peer> servers, @Nullable Roster wanted, boolean founding, Holdings holdings, Site site) {
    this.roster = holdings.peers().roster();
    this.wanted = wanted;
    this.founding = founding;
    this.peers = holdings.peers();
    this.transcript = holdings.transcript();
    this.fetcher = holdings.fetcher();
    this.waker = holdings.waker();
    this.counters = site.counters();
    this.number = nextNumber(peers, holdings.credentials().promise());
    this.reports = new Reports(number, peers, founding, counters.rechecksRestarted);
    this.proposedNanos = waker.nowNanos();

    counters.viewsProposed.increment();
    holdings.credentials().promise(number);
    var own = ChangeMessage.Report.of(number, transcript, holdings.credentials());
    site.log()
        .afterSync(
            () -> {
              reports.onReport(peers.self(), own);
              waker.wake();
            });
    for (Peer peer : servers) {
      Member incarnation = peer.incarnation();
      if (incarnation != null) {
        invited.put(peer, incarnation);
        peer.send(new ChangeMessage.Propose(number));
      }
    }
  }

  /** Above every promise that is known, and one that no other rank would choose. */
  private static long nextNumber(Peers peers, long ownPromise) {
    long highest = Math.max(ownPromise, Entry.ViewStart.FOUNDING_VIEW);
    for (Peer peer : peers.all()) {
      highest = Math.max(highest, peer.standing().promise());
    }
    return highest + 1 + Math.floorMod(peers.self().rank() - highest - 1, peers.roster().size());
  }

  @Override
  public void onChangeMessage(Peer from, ChangeMessage message) {
    if (cut != null || !isStillInvited(from)) {
      return;
    }
    if (message instanceof ChangeMessage.Report report) {
      reports.onReport(from, report);
    } else if (message instanceof ChangeMessage.StillWedged answer) {
      reports.onStillWedged(from, answer.round());
    }
  }

  @Override
  public Phase step(Next next) {
    if (peers.roster().epoch() != roster.epoch()) {
      counters.coordinatorsOutdated.increment();
      return next.seek(); // The reports are being judged by a roster that is no more.
    }
    if (cut == null) {
      invited.keySet().removeIf(peer -> !isStillInvited(peer));
      List<Peer> remaining = List.copyOf(invited.keySet());
      if (!remaining.contains(peers.self())
          || !peers.couldFormQuorum(remaining, founding)
          || waker.isPast(proposedNanos + GIVE_UP_NANOS)) {
        return next.seek();
      }
      reports.retain(remaining);
      cut = decide().orElse(null);
    }
    return cut == null ? this : flushTo(cut, next);
  }

  @Override
  public Standing.Mood mood() {
    return Standing.Mood.CHANGING;
  }

  private boolean isStillInvited(Peer peer) {
    Member member = invited.get(peer);
    Standing standing = peer.standing();
    boolean isWedged = standing.promise() == number && standing.mood() == Standing.Mood.CHANGING;
    return member != null
        && member.equals(peer.incarnation())
        && !peer.isSuspected()
        && (standing.promise() < number || isWedged);
  }

  private Optional<Reports.Cut> decide() {
    if (!reports.isQuorum()) {
      return Optional.empty();
    }
    if (!reports.isRechecking()) {
      reports.beginRecheck();
    }
    return reports.cut();
  }

  private Phase flushTo(Reports.Cut decided, Next next) {
    if (!isStillInvited(peers.self())) {
      return next.seek();
    }
    if (transcript.logged().end().compareTo(decided.point()) >= 0) {
      return nextView().map(view -> next.work(logView(view, decided))).orElseGet(next::seek);
    }
    if (!fetcher.isIdle()) {
      return this;
    }
    if (hasFetched) {
      return next.seek();
    }
    hasFetched = true;
    fetcher.fetchView(decided.holders(), decided.point().view());
    return this;
  }

  /** None if the cut leaves a change of roster half made, and too few are here to finish it. */
  private Optional<View> nextView() {
    List<Member> present =
        invited.keySet().stream()
            .filter(peer -> isStillInvited(peer) && (reports.has(peer) || !peer.isOverdue()))
            .sorted(
                Comparator.<Peer, Boolean>comparing(peer -> !peer.equals(peers.self()))
                    .thenComparingInt(Peer::rank))
            .map(peer -> requireNonNull(invited.get(peer)))
            .toList();
    // The view of the cut may have been installed unseen, and so may the roster that it brings.
    Configuration atCut = transcript.logged().view().configuration().given(roster);
    if (atCut.next() != null) {
      return viewOf(atCut, present);
    }
    return Optional.ofNullable(roster.isDecreed() ? roster.ratified() : wanted)
        .flatMap(next -> viewOf(new Configuration(roster, next), present))
        .or(() -> viewOf(atCut, present));
  }

  private Optional<View> viewOf(Configuration configuration, List<Member> present) {
    return configuration
        .installersAmong(present)
        .map(members -> new View(number, members, configuration));
  }

  private Entry.ViewStart logView(View view, Reports.Cut decided) {
    if (view.configuration().next() != null) {
      boolean isNew = !view.roster().equals(transcript.logged().view().roster());
      (isNew ? counters.rostersProposed : counters.rostersCarriedOn).increment();
    }
    var start = Entry.ViewStart.after(transcript.logged().end(), view);
    transcript.append(start);

    counters.decidedBy(decided.rule()).increment();
    if (decided.adopts()) {
      counters.viewsAdopted.increment();
    }
    return start;
  }
}
