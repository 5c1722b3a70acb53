package tessera.group;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.base.Member;

/** Takes one replica from {@link Phase} to phase, and keeps its roster told where it stands. */
final class Membership implements Phase.Next {
  private final Holdings holdings;
  private final Site site;
  private final Peers peers;
  private final Credentials credentials;
  private final Succession succession;
  private final Candidacy candidacy;
  private Phase phase;

  Membership(Holdings holdings, Site site) {
    this.holdings = holdings;
    this.site = site;
    this.peers = holdings.peers();
    this.credentials = holdings.credentials();
    this.succession = holdings.succession();
    this.candidacy = new Candidacy(peers, succession, holdings.waker(), site.random());
    this.phase = new Seeking(peers, credentials, holdings.fetcher(), candidacy);
  }

  /** The view that this replica works in, if any. */
  @Nullable Working working() {
    return phase instanceof Working working ? working : null;
  }

  /** Logs the first view, unless the group has come further than that. */
  void found(List<Member> founders) {
    if (credentials.promise() == 0
        && peers.roster().epoch() == 0
        && founders.contains(peers.identity())) {
      var first =
          new View(Entry.ViewStart.FOUNDING_VIEW, founders, Configuration.of(peers.roster()));
      enter(flush(Entry.ViewStart.after(Prefix.EMPTY.end(), first)));
    }
  }

  void allowFounding() {
    candidacy.allowFounding();
  }

  void onChangeMessage(Peer from, ChangeMessage message) {
    if (message instanceof ChangeMessage.Propose
        && from.isOnRoster()
        && message.number() > credentials.promise()) {
      enter(new Wedged(message.number(), from, holdings, site.log()));
    } else if (message.number() == credentials.promise()) {
      phase.onChangeMessage(from, message);
    } else {
      site.counters().staleMessages.increment();
    }
  }

  void step() {
    succession.step();
    if (phase instanceof Working working) {
      working.review();
    }
    long latest = peers.latestWorkingView();
    if (latest > credentials.promise() && latest > Entry.ViewStart.FOUNDING_VIEW) {
      // A quorum has promised that view, so whatever this replica was doing is over.
      credentials.witness(latest);
      if (!(phase instanceof Seeking)) {
        enter(seek());
      }
    }
    publish();
    for (Phase next = phase.step(this); !next.equals(phase); next = phase.step(this)) {
      enter(next);
      publish();
    }
    publish();
  }

  void close() {
    phase.close();
    holdings.fetcher().reset();
  }

  @Override
  public Phase seek() {
    return new Seeking(peers, credentials, holdings.fetcher(), candidacy);
  }

  @Override
  public Phase coordinate(List<Peer> invited) {
    return propose(invited, null);
  }

  @Override
  public Phase reconfigure(List<Peer> invited, Roster next) {
    return propose(invited, next);
  }

  @Override
  public Phase flush(Entry.ViewStart start) {
    return new Flushing(start, holdings);
  }

  @Override
  public Phase work(Entry.ViewStart start) {
    succession.seat(start.view());
    return new Working(start, holdings, candidacy, site);
  }

  private Phase propose(List<Peer> invited, @Nullable Roster next) {
    candidacy.onProposed();
    return new Coordinating(invited, next, candidacy.isFounding(), holdings, site);
  }

  private void enter(Phase next) {
    if (next instanceof Seeking) {
      succession.seat(View.NONE);
    }
    close();
    candidacy.withdraw();
    phase = next;
  }

  private void publish() {
    succession.step();
    Prefix logged = holdings.transcript().logged();
    Entry.ViewStart start = phase instanceof Working working ? working.start() : null;
    Standing.Mood mood = phase.mood();
    peers.publish(
        new Standing(
            succession.announced(),
            credentials.promise(),
            mood,
            start == null ? 0 : start.viewNumber(),
            start,
            logged.view().number(),
            new QuorumRule.Witness(credentials.trust(), logged.hasMessages()),
            Reach.of(peers),
            holdings.demand().isAwaited() && !(mood.isSatisfied() && isInstalled(start))));
  }

  private boolean isInstalled(Entry.@Nullable ViewStart start) {
    return start != null && holdings.transcript().isSafe(start.position());
  }
}
