package tessera.fence;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.TreeSet;
import tessera.api.Answer;
import tessera.api.Report;
import tessera.base.Address;
import tessera.base.ServerId;
import tessera.directory.DirectoryMirror;
import tessera.fence.DirectoryProbe.Health;
import tessera.link.DatagramLinks;
import tessera.runtime.Clock;

/**
 * Keeps a server that has not heard of a fence from serving with the votes of one that has. A
 * fenced server's replicas still answer their peers, so that its side can be read and recovered.
 *
 * <p>A server ends its sessions when it is fenced, and the hello that begins a new one shows the
 * fence. The peer then refuses clients until it has asked for the reason, and for as long as that
 * reason holds for its own side. It stores nothing, because the fence may be one that was lifted.
 */
public final class FencedPeers {
  private static final long PAUSE_NANOS = MILLISECONDS.toNanos(250);

  private final Fence fence;
  private final Meetings meetings;
  private final DirectoryProbe probe;
  private final DirectoryMirror mirror;
  private final Clock clock;
  private final TreeSet<ServerId> fenced = new TreeSet<>();
  private boolean wasOpposed;

  public FencedPeers(
      Fence fence, Meetings meetings, DirectoryProbe probe, DirectoryMirror mirror, Clock clock) {
    this.fence = fence;
    this.meetings = meetings;
    this.probe = probe;
    this.mirror = mirror;
    this.clock = clock;
  }

  public void start(DatagramLinks links) {
    links.useFencedPeerListener(this::onSession);
    // A fence may rise while a session delivers a message.
    Clock.Timer renewer =
        clock.timer(
            () -> {
              if (fence.isOpposed() && !wasOpposed) {
                links.renewSessions();
              }
              wasOpposed = fence.isOpposed();
            });
    wasOpposed = fence.isOpposed();
    fence.addListener(() -> renewer.setWithin(0));
  }

  private void onSession(ServerId peer, Address address) {
    if (!fence.isUp() && fenced.add(peer.host())) {
      fence.setFencedPeer(fenced.first());
      ask(peer.host(), address.withLane(0));
    }
  }

  private void ask(ServerId peer, Address address) {
    meetings.askForStanding(
        address,
        answer ->
            probe.check(
                health -> {
                  if (!fence.isUp() && fencesThisSide(answer, health)) {
                    clock.timer(() -> ask(peer, address)).setAfter(PAUSE_NANOS);
                  } else {
                    fenced.remove(peer);
                    fence.setFencedPeer(fenced.isEmpty() ? null : fenced.first());
                  }
                }));
  }

  /** Reaches the verdict of the peer's {@link FenceRecorder}. A silent peer casts no votes. */
  private boolean fencesThisSide(Answer answer, Health health) {
    if (!(answer instanceof Report.Introduction peer)
        || peer.standing().cluster().id() != mirror.directory().cluster()) {
      return false;
    }
    boolean works =
        health == Health.WORKS
            && mirror.directory().roster().laneOn(peer.standing().server()) == null;
    return peer.fencedBy().stream()
        .anyMatch(rival -> Verdict.of(peer.standing().cluster(), works, rival).fences());
  }
}
