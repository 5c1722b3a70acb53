package tessera.group;

import static tessera.base.Invariants.invariant;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tessera.base.Member;
import tessera.base.ServerId;
import tessera.link.Links;
import tessera.log.Ledger;
import tessera.log.Log;

/** One server's member of one group. It joins the parts, and decides nothing itself. */
final class Replica implements Group {
  private static final int MAX_MESSAGE_BYTES = 512 << 10;

  private final GroupId id;
  private final Site site;
  private final Waker waker;
  private final Peers peers;
  private final Transcript transcript;
  private final Outbox outbox;
  private final Barriers barriers = new Barriers();
  private final Application application;
  private final Audit audit;
  private final Delivery delivery;
  private final Donor donor;
  private final Fetcher fetcher;
  private final Membership membership;
  private final Availability availability;
  private Status status = Status.CATCHING_UP;
  private boolean isDissolved;

  Replica(
      GroupId id,
      Roster roster,
      Site site,
      Neighbours neighbours,
      Function<Runnable, Waker> wakers,
      Host host) {
    Ledger ledger = site.log().ledger(Log.Shelf.GROUP, id.number());
    var credentials = new Credentials(ledger, roster);
    this.id = id;
    this.site = site;
    this.waker = wakers.apply(this::step);
    this.peers =
        new Peers(
            roster,
            site.self(),
            rank ->
                new Peer(roster, rank, neighbours.of(roster.server(rank)), site.memory(), waker));
    this.transcript = new Transcript(ledger, site.memory(), site.counters().suffixesDropped);
    this.outbox = new Outbox(site.memory(), waker);
    this.application = host.open(this);
    this.audit = new Audit(id, peers, application, transcript, outbox, site.counters(), waker);
    var checkpoints = new Checkpoints(application, transcript, audit, site, waker);
    this.delivery = new Delivery(application, transcript, outbox, audit, checkpoints, site);
    this.donor = new Donor(transcript, checkpoints, site.settings());
    this.fetcher = new Fetcher(transcript, credentials, delivery, site, waker);
    this.membership =
        new Membership(
            new Holdings(peers, credentials, transcript, outbox, barriers, audit, fetcher, waker),
            site);
    this.availability = new Availability(peers, audit, waker);

    delivery.recover();
    credentials.witness(transcript.logged().view().number());
    ledger.onCheckpointWanted(checkpoints::onWantedByLog);
    waker.wake();
  }

  void connect(Links links) {
    for (Peer peer : peers.all()) {
      if (!peer.equals(peers.self())) {
        peer.connect(
            links.channel(peer.server(), Links.Protocol.GROUP, id.number(), unused -> poll(peer)));
      }
    }
  }

  void found(List<Member> founders) {
    membership.found(founders);
    waker.wake();
  }

  void allowFounding() {
    membership.allowFounding();
    waker.wake();
  }

  void onMessage(ServerId sender, GroupMessage message) {
    Peer from = peers.find(sender);
    if (from == null || !dispatch(from, message)) {
      site.counters().staleMessages.increment();
    }
    waker.wake();
  }

  void dissolve() {
    isDissolved = true;
    status = Status.STALLED;
    membership.close();
    peers.all().forEach(Peer::close);
    outbox.giveUp();
    transcript.erase();
    barriers.stallAll();
  }

  private boolean dispatch(Peer from, GroupMessage message) {
    if (message instanceof ViewMessage traffic) {
      Working working = membership.working();
      return working != null && working.onMessage(from, traffic);
    } else if (message instanceof Standing standing) {
      if (!standing.roster().equals(roster())) {
        return false;
      }
      from.onStanding(standing);
    } else if (message instanceof ChangeMessage change) {
      membership.onChangeMessage(from, change);
    } else if (message instanceof TransferMessage.Fetch fetch) {
      donor.onFetch(from, fetch);
    } else {
      fetcher.onAnswer(from, (TransferMessage) message);
    }
    return true;
  }

  private void step() {
    if (isDissolved) {
      return;
    }
    fetcher.step();
    membership.step();
    delivery.step();
    audit.step();

    Working working = membership.working();
    long stable = Long.MAX_VALUE;
    if (working != null) {
      working.afterDelivery();
      stable = site.memory().isSpent() ? stable : working.stablePosition();
    }
    transcript.release(stable);
    report(availability.assess(working != null && working.isDelivering()));
  }

  private void report(Status assessed) {
    if (assessed != status) {
      status = assessed;
      application.onStatusChanged();
    }
    // A secluded member keeps up through its sequencer, but no majority would answer its reads.
    boolean isSecluded = peers.self().standing().mood() == Standing.Mood.SECLUDED;
    if ((status == Status.MEMBER && !isSecluded) || status == Status.CHANGING_VIEW) {
      barriers.runPassed();
    } else {
      barriers.stallAll();
    }
  }

  private byte @Nullable [] poll(Peer peer) {
    if (isDissolved) {
      return null;
    }
    GroupMessage message = peer.poll(peers.self().standing());
    Working working = membership.working();
    if (message == null && working != null) {
      message = working.poll(peer);
    }
    return message == null ? null : message.toBytes();
  }

  @Override
  public GroupId id() {
    return id;
  }

  @Override
  public Roster roster() {
    return peers.roster();
  }

  @Override
  public Status status() {
    return status;
  }

  @Override
  public View view() {
    return transcript.delivered().view();
  }

  @Override
  public @Nullable ServerId sequencer() {
    Prefix logged = transcript.logged();
    return logged.position() == 0 ? null : logged.view().members().get(logged.sequencer()).server();
  }

  @Override
  public boolean isSequencer() {
    return peers.self().standing().mood() == Standing.Mood.SEQUENCING;
  }

  @Override
  public boolean isWorkingAt(ServerId server) {
    Peer peer = peers.find(server);
    return peer != null && peer.standing().mood().isSatisfied();
  }

  @Override
  public List<ServerId> waitingFor() {
    return availability.waitingFor();
  }

  @Override
  public boolean hasRoom() {
    return outbox.hasRoom() && site.log().hasRoom() && peers.isMajority(Peer::hasRoom);
  }

  @Override
  public long multicast(byte[] message) {
    invariant(message.length <= MAX_MESSAGE_BYTES, "a message fits a link");
    return outbox.add(Multicast.Audience.APPLICATION, message);
  }

  @Override
  public void afterBarrier(Runnable action, Runnable stalled) {
    barriers.add(action, stalled);
    waker.wake();
  }

  @Override
  public void readMessage(long position, Consumer<byte @Nullable []> done) {
    transcript.readBack(
        position,
        entry ->
            done.accept(
                entry.orElse(null) instanceof Entry.Message message
                    ? message.multicast().payload()
                    : null));
  }
}
