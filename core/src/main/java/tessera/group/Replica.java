package tessera.group;

import static tessera.base.Invariants.invariant;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.base.Member;
import tessera.base.ServerId;
import tessera.link.Links;
import tessera.log.Ledger;
import tessera.log.Log;

/** One server's member of one group. It joins the parts, and decides nothing itself. */
final class Replica implements Group, Waker.Sleeper {
  private static final int MAX_MESSAGE_BYTES = 512 << 10;

  /** What a replica needs of the server that holds it. */
  interface Landlord {
    Waker waker(Waker.Sleeper replica);

    Application open(Group group);

    Links.Channel channel(ServerId server, GroupId id, Links.Source source);

    Bulletins.Column column(ServerId server, GroupId id, Bulletins.Author author);

    /** Tells a server that this one has no dealings with it in the group, and by which roster. */
    void sendNotice(ServerId server, GroupId id);

    /** Must {@link #dissolve} the replica, and given a cause, first set its log aside. */
    void onRetired(GroupId id, Tombstone tombstone, SetAsideCopy.@Nullable Cause cause);
  }

  private final GroupId id;
  private final Site site;
  private final Neighbours neighbours;
  private final Landlord landlord;
  private final Waker waker;
  private final Credentials credentials;
  private final Peers peers;
  private final Succession succession;
  private final Transcript transcript;
  private final Outbox outbox;
  private final Barriers barriers = new Barriers();
  private final Application application;
  private final Audit audit;
  private final Delivery delivery;
  private final Donor donor;
  private final Fetcher fetcher;
  private final Demand demand;
  private final Membership membership;
  private final Availability availability;
  private final Standstill standstill;
  private Status status = Status.CATCHING_UP;
  private boolean isDissolved;
  private boolean isAbsent;

  // As of the last full step, so that the traffic of a settled view need not ask.
  private @Nullable Working routine;
  private int landmarks;
  private boolean majorityHasRoom = true;

  Replica(GroupId id, Tombstone earlier, Site site, Neighbours neighbours, Landlord landlord) {
    Ledger ledger = site.log().ledger(Log.Shelf.GROUP, id.number());
    this.id = id;
    this.site = site;
    this.neighbours = neighbours;
    this.landlord = landlord;
    this.waker = landlord.waker(this);
    this.credentials = new Credentials(ledger, earlier);
    this.peers = new Peers(credentials.roster(), site.self(), new Contacts());
    this.transcript = new Transcript(ledger, site.memory(), site.scratch(), site.counters());
    this.succession = new Succession(peers, credentials, transcript, waker);
    this.outbox = new Outbox(earlier.lastSerial() + 1, site.memory(), waker);
    this.application = landlord.open(this);
    this.audit = new Audit(id, peers, application, transcript, outbox, site.counters(), waker);
    var checkpoints = new Checkpoints(application, transcript, audit, site, waker);
    this.delivery = new Delivery(application, transcript, outbox, audit, checkpoints, site, waker);
    this.donor = new Donor(transcript, checkpoints, site.settings());
    this.fetcher =
        new Fetcher(earlier.lastSerial(), transcript, credentials, delivery, site, waker);
    this.availability = new Availability(peers, audit, waker);
    this.demand = new Demand(peers, outbox, barriers, availability);
    var holdings =
        new Holdings(
            id,
            peers,
            credentials,
            succession,
            transcript,
            outbox,
            barriers,
            audit,
            fetcher,
            demand,
            waker);
    this.membership = new Membership(holdings, site);
    this.standstill = new Standstill(holdings, application, site);

    delivery.recover();
    credentials.witness(transcript.lastView());
    ledger.onCheckpointWanted(checkpoints::onWantedByLog);
    waker.wake();
  }

  void found(List<Member> founders) {
    membership.found(founders);
    waker.wake();
  }

  void allowFounding() {
    membership.allowFounding();
    waker.wake();
  }

  void onTraffic(Neighbours.@Nullable Neighbour sender, ViewMessage message) {
    Working working = receiving();
    if (working != null && working.onMessage(sender, message)) {
      waker.nudge();
    } else {
      site.counters().staleMessages.increment();
    }
  }

  /**
   * Takes a step only if that makes more safe, or shows a gap. Most acknowledgements do neither.
   */
  void onProgress(Neighbours.@Nullable Neighbour sender, Progress progress) {
    Working working = receiving();
    if (working != null && working.onProgress(sender, progress)) {
      waker.nudgeUnlessSettled();
      if (!waker.isQueued()) {
        release(working);
      }
    } else {
      site.counters().staleMessages.increment();
    }
  }

  private @Nullable Working receiving() {
    Working working = working();
    if (working != null && waker.isDisturbed()) {
      // Its step may be turns away, and what a member that was just met sends is sent only once.
      working.review();
    }
    return working;
  }

  void onMessage(ServerId sender, GroupMessage message) {
    routine = null;
    boolean isUnaware = message instanceof Standing.Query || message instanceof Standing.Update;
    if (message instanceof Standing standing) {
      succession.learn(standing.roster());
      isUnaware = standing.roster().epoch() < roster().epoch();
    }
    Peer from = peers.find(sender);
    if (from == null && isUnaware) {
      landlord.sendNotice(sender, id);
    }
    if (from == null || credentials.isDeclaredLost()) {
      site.counters().staleMessages.increment();
    } else {
      dispatch(from, message);
    }
    waker.wake();
  }

  /** What to tell a server that was a peer. Nothing, if it is one again. */
  @Nullable Standing noticeFor(ServerId server) {
    Standing own = peers.self().standing();
    return peers.find(server) == null
        ? Standing.parted(own.configuration().given(roster()), own.promise(), own.lastView())
        : null;
  }

  String name() {
    return application.name();
  }

  Dependence dependence() {
    return Dependence.of(peers);
  }

  /** What a later replica on this server must not go back on. */
  Tombstone toTombstone() {
    long lastSerial = Math.max(outbox.lastSeq(), fetcher.lastId());
    return new Tombstone(roster(), credentials.promise() + 1, lastSerial);
  }

  void dissolve() {
    isDissolved = true;
    noteAbsence(false);
    routine = null;
    status = Status.STALLED;
    membership.close();
    delivery.close();
    peers.all().forEach(Peer::close);
    outbox.giveUp();
    transcript.erase();
    barriers.stallAll();
  }

  private @Nullable Working working() {
    return routine != null ? routine : membership.working();
  }

  private void dispatch(Peer from, GroupMessage message) {
    if (message instanceof Standing standing) {
      succession.onStanding(from, standing);
    } else if (message instanceof Standing.Update update) {
      // Otherwise this replica is newer than the sender knows, and has asked for a whole standing.
      if (from.isHeard()) {
        succession.onStanding(from, update.appliedTo(from.standing()));
      }
    } else if (message instanceof Standing.Query) {
      from.oweStanding();
    } else if (message instanceof ChangeMessage change) {
      membership.onChangeMessage(from, change);
    } else if (message instanceof TransferMessage.Fetch fetch) {
      donor.onFetch(from, fetch);
    } else if (message instanceof TransferMessage answer) {
      fetcher.onAnswer(from, answer);
      waker.nudge(); // It holds a permit, or else its group may need it.
    }
  }

  @Override
  public boolean isPressed() {
    return demand.isPressed();
  }

  @Override
  public void step() {
    if (isDissolved) {
      return;
    }
    if (!waker.takeDisturbance() && routine != null) {
      routineStep(routine);
    } else {
      fullStep();
    }
  }

  private void routineStep(Working working) {
    working.beforeDelivery();
    if (transcript.hasSafeEntry()) {
      delivery.step();
    }
    afterDelivery(working);
    if (transcript.landmarks() != landmarks) {
      waker.wake();
    }
    if (waker.isDisturbed() || barriers.latest() != 0) {
      report(availability.assess(working.isDelivering()));
    }
    spareMemory(working);
    waker.notePressed(!outbox.isEmpty() || barriers.latest() != 0);
  }

  private void fullStep() {
    routine = null;
    landmarks = transcript.landmarks();
    if (!credentials.isDeclaredLost()) {
      fetcher.step();
      membership.step();
      delivery.step();
      audit.step();
    }
    succession.step();
    if (succession.isUnwanted()) {
      retire();
      return;
    }
    Working working = membership.working();
    afterDelivery(working);
    majorityHasRoom = peers.isMajority(Peer::hasRoom);
    noteAbsence(availability.isAbsent());
    report(availability.assess(working != null && working.isDelivering()));
    routine = status == Status.MEMBER && working != null && working.isRoutine() ? working : null;
    waker.setSettled(routine != null, isSequencer());
    spareMemory(working);
    boolean isPressed = demand.isPressed();
    waker.notePressed(isPressed);
    if (isPressed) {
      peers.all().forEach(Peer::hurry);
    }
  }

  private void noteAbsence(boolean isAbsentNow) {
    if (isAbsent != isAbsentNow) {
      isAbsent = isAbsentNow;
      site.absences().add(isAbsent ? 1 : -1);
    }
  }

  private void spareMemory(@Nullable Working working) {
    if (standstill.step(status == Status.STALLED) && working != null) {
      working.shed();
    }
  }

  private void afterDelivery(@Nullable Working working) {
    if (working != null) {
      working.afterDelivery();
    }
    release(working);
  }

  private void release(@Nullable Working working) {
    if (transcript.keepsDelivered()) {
      transcript.release(
          working == null || site.memory().isSpent() ? Long.MAX_VALUE : working.stablePosition());
    }
  }

  private void retire() {
    peers.all().stream()
        .filter(peer -> !peer.equals(peers.self()))
        .forEach(peer -> landlord.sendNotice(peer.server(), id));
    landlord.onRetired(
        id, toTombstone(), succession.causeToSetAside(availability.seesGroupAtWork()));
  }

  private void report(Status assessed) {
    boolean hasRosterNews = succession.takeNews();
    if (assessed != status || hasRosterNews) {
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
    if (peer.isClosed()) {
      return null;
    }
    GroupMessage message = peer.pollTransfer();
    Working working = working();
    if (message == null && working != null) {
      message = working.poll(peer);
    }
    if (message == null) {
      return null;
    }
    message.write(site.scratch().clear());
    return site.scratch().toBytes();
  }

  private void writeColumn(Peer peer, Consumer<GroupMessage> out) {
    if (peer.isClosed()) {
      return;
    }
    peer.tellNews(peers.self(), out);
    Working working = working();
    if (working != null) {
      working.announceTo(peer);
    }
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
  public void intend(Roster installed, @Nullable Roster next) {
    if (!isDissolved) {
      succession.intend(installed, next);
    }
  }

  @Override
  public boolean isLeaving() {
    return succession.isLeaving(peers.self());
  }

  @Override
  public void vouch() {
    credentials.vouch();
    site.counters().vouched.increment();
    waker.wake();
  }

  @Override
  public void acceptLoss(List<ServerId> survivors, long knownEpoch) {
    intend(roster().decree(survivors, knownEpoch), null);
  }

  @Override
  public Status status() {
    return status;
  }

  @Override
  public View view() {
    return transcript.deliveredView();
  }

  @Override
  public @Nullable ServerId sequencer() {
    return transcript.sequencerServer();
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
    return outbox.hasRoom() && site.log().hasRoom() && majorityHasRoom;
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

  private final class Contacts implements Peers.Contacts {
    @Override
    public Peer open(ServerId server) {
      var peer = new Peer(credentials.roster(), neighbours.of(server), site.memory(), waker);
      if (!server.equals(site.self().server())) {
        peer.connect(
            landlord.channel(server, id, unused -> poll(peer)),
            landlord.column(server, id, out -> writeColumn(peer, out)));
      }
      return peer;
    }

    @Override
    public void part(Peer peer) {
      // One that is gone will speak first, if it ever returns.
      if (!peer.isGone()) {
        landlord.sendNotice(peer.server(), id);
      }
      peer.close();
    }
  }
}
