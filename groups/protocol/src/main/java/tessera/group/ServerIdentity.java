package tessera.group;

import static java.util.Objects.requireNonNull;

import tessera.base.ClusterId;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.Formats;
import tessera.base.ServerId;
import tessera.base.migration.TrailingFields;
import tessera.log.Ledger;
import tessera.log.Log;

/** What a server keeps on its own disk about itself: its name, and its cluster's. */
public final class ServerIdentity {
  /** Stands for the seeds of a server that joined before they were recorded. No digest is even. */
  public static final long SEEDS_UNRECORDED = 2;

  private final Ledger ledger;
  private final ServerId owner;
  private ClusterId cluster = ClusterId.NONE;
  private ClusterId promised = ClusterId.NONE;
  private boolean predatesAncestors;
  private boolean isDiskNew;
  private long seenSeeds;

  /** Reads what the log holds, or claims a log that names no owner. */
  public ServerIdentity(Log log, ServerId self) {
    this.ledger = log.ledger(Log.Namespace.SERVER, 0);
    byte[] state = ledger.state();
    if (state == null) {
      owner = self;
      isDiskNew = true;
      save();
      return;
    }
    var in = new Decoder(state);
    Head head = Head.read(in);
    owner = head.owner;
    long id = head.cluster;

    isDiskNew = TrailingFields.flag(in);
    seenSeeds = in.remaining() > 0 ? in.fixed64() : id == 0 ? 0 : SEEDS_UNRECORDED;
    predatesAncestors = head.format < Formats.FIRST_VERSIONED || in.flag();
    cluster = predatesAncestors ? ClusterId.of(id) : ClusterId.read(in);
    promised = predatesAncestors ? ClusterId.NONE : ClusterId.read(in);
    if (ledger.wasDamaged()) {
      save();
    }
  }

  /** Returns the id of the cluster that a stopped server's log belongs to, or 0 if it has none. */
  public static long clusterIn(Log log) {
    byte[] state = log.ledger(Log.Namespace.SERVER, 0).state();
    return state == null ? 0 : Head.read(new Decoder(state)).cluster;
  }

  /** The part of the record that every disk format has. */
  private record Head(int format, ServerId owner, long cluster) {
    static Head read(Decoder in) {
      int format = in.int31();
      Formats.requireReadable("the server's identity", format);
      return new Head(format, ServerId.read(in), in.fixed64());
    }
  }

  /**
   * Takes the identity from an image of the log, if damage has left the log without a cluster.
   * Returns whether both are of one cluster then.
   */
  static boolean takeBack(Log log, Log image, ServerId self) {
    var then = new ServerIdentity(image, self);
    var now = new ServerIdentity(log, self);
    if (now.cluster() == 0 && then.cluster() != 0) {
      now.ledger.putState(requireNonNull(then.ledger.state()));
    }
    return then.cluster() != 0 && (now.cluster() == 0 || now.cluster() == then.cluster());
  }

  /** The name of the server that first wrote to this log. */
  public ServerId owner() {
    return owner;
  }

  /** The cluster's id, or 0 if this server has yet to learn it. */
  public long cluster() {
    return cluster.id();
  }

  /** The cluster's id with its ancestors. */
  public ClusterId clusterId() {
    return cluster;
  }

  /** Whether the id was recorded before disk format 11, when a recovery did not change it. */
  public boolean predatesAncestors() {
    return predatesAncestors;
  }

  public void join(ClusterId joined) {
    predatesAncestors = false;
    cluster = joined;
    promised = ClusterId.NONE;
    save();
  }

  /** The id of a recovery under way, which this server has agreed to take, or else none. */
  public ClusterId promised() {
    return promised;
  }

  public void promise(ClusterId successor) {
    promised = successor;
    save();
  }

  /** Whether this log began empty, and has yet to make up for whatever disk it has replaced. */
  public boolean isDiskNew() {
    return isDiskNew;
  }

  public void onDiskFilled() {
    isDiskNew = false;
    save();
  }

  /** The digest of the last list of seeds that was mostly found in this cluster, or 0. */
  public long seenSeeds() {
    return seenSeeds;
  }

  public void onSeedsSeen(long digest) {
    seenSeeds = digest;
    save();
  }

  void save() {
    var out = new Encoder().number(Formats.FIRST_VERSIONED);
    owner.write(out);
    out.fixed64(cluster.id()).flag(isDiskNew).fixed64(seenSeeds).flag(predatesAncestors);
    if (!predatesAncestors) {
      cluster.write(out);
      promised.write(out);
    }
    ledger.putState(out.toBytes());
  }
}
