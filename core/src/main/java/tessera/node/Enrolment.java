package tessera.node;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Collection;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.api.Answer;
import tessera.directory.Change;
import tessera.directory.Directory;
import tessera.directory.Mirror;
import tessera.directory.Objection;
import tessera.directory.ServerEntry;
import tessera.link.DatagramLinks;
import tessera.runtime.Clock;

/** Joins the cluster at each start, and keeps the links' address book level with the directory. */
final class Enrolment implements Mirror.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(Enrolment.class);
  private static final long POLL_NANOS = MILLISECONDS.toNanos(50);

  /** A fleet that starts together changes the address book hundreds of times a second. */
  private static final long SAVE_DELAY_NANOS = MILLISECONDS.toNanos(100);

  private final ServerEntry self;
  private final Identity identity;
  private final Seeds seeds;
  private final DatagramLinks links;
  private final Mirror mirror;
  private final DirectoryClient directory;
  private final Consumer<String> fatal;
  private final Clock.Timer poller;
  private final Clock.Timer saver;
  private boolean registering;
  private boolean joined;

  Enrolment(
      ServerEntry self,
      Identity identity,
      Seeds seeds,
      DatagramLinks links,
      Mirror mirror,
      DirectoryClient directory,
      Clock clock,
      Consumer<String> fatal) {
    this.self = self;
    this.identity = identity;
    this.seeds = seeds;
    this.links = links;
    this.mirror = mirror;
    this.directory = directory;
    this.fatal = fatal;
    this.poller = clock.timer(this::poll);
    this.saver = clock.timer(() -> identity.remember(mirror.directory()));
    mirror.addListener(this);
    if (identity.cluster() != 0) {
      links.setCluster(identity.cluster());
    }
    learnAddresses(identity.servers());
    poller.setAfter(0);
  }

  /** Whether the mirror shows this very incarnation, and so is no older than this start. */
  boolean hasJoined() {
    return self.equals(mirror.directory().server(self.id()));
  }

  @Override
  public void onFleetChanged() {
    Directory copy = mirror.directory();
    if (copy.cluster() == 0) {
      return;
    }
    if (identity.cluster() == 0) {
      identity.remember(copy);
      links.setCluster(copy.cluster());
    } else if (identity.cluster() != copy.cluster()) {
      fatal.accept("the data folder belongs to another cluster than the seeds do");
      return;
    }
    learnAddresses(copy.servers());
    saver.setWithin(SAVE_DELAY_NANOS);
    poller.setWithin(0);
  }

  private void learnAddresses(Collection<ServerEntry> servers) {
    for (ServerEntry server : servers) {
      if (!server.id().equals(self.id())) {
        links.learn(server.id(), server.address());
      }
    }
  }

  private void poll() {
    directory.watch();
    ServerEntry recorded = mirror.directory().server(self.id());
    if (hasJoined()) {
      if (!joined) {
        joined = true;
        LOG.info("{} has joined cluster {}", self.id(), Long.toHexString(identity.cluster()));
      }
    } else if (joined) {
      // Registering again would only take the name back and forth for ever.
      fatal.accept(
          "another server, at "
              + requireNonNull(recorded).address()
              + ", has taken the name "
              + self.id());
    } else if (links.isNameTaken()) {
      fatal.accept(
          "another server named " + self.id() + " is running: stop it, or choose another name");
    } else if (seeds.disownThisServer()) {
      fatal.accept(
          "the data folder belongs to another cluster than the seeds at "
              + seeds.foreign()
              + " do");
    } else {
      if (mirror.directory().cluster() != 0 && !registering) {
        register(recorded);
      }
      poller.setWithin(POLL_NANOS);
    }
  }

  private void register(@Nullable ServerEntry recorded) {
    registering = true;
    long replaces = recorded == null ? 0 : recorded.member().incarnation();
    directory.submit(
        new Change.Register(self, replaces),
        answer -> {
          registering = false;
          if (answer instanceof Answer.Rejected rejected
              && rejected.reason().equals(Objection.FULL.name())) {
            fatal.accept(rejected.message());
          }
        });
  }
}
