package tessera.group;

import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.Formats;
import tessera.base.ServerId;
import tessera.log.Ledger;
import tessera.log.Log;

/** What a server keeps on its own disk about itself: its name, and its cluster's. */
public final class ServerIdentity {

  private final Ledger ledger;
  private final ServerId owner;
  private long cluster;

  /** Reads what the log holds, or claims a log that names no owner. */
  public ServerIdentity(Log log, ServerId self) {
    this.ledger = log.ledger(Log.Namespace.SERVER, 0);
    byte[] state = ledger.state();
    if (state == null) {
      owner = self;
      save();
      return;
    }
    var in = new Decoder(state);
    Formats.requireReadable("the server's identity", in.number());
    owner = ServerId.read(in);
    cluster = in.fixed64();
    if (ledger.wasDamaged()) {
      save();
    }
  }

  /** The name of the server that first wrote to this log. */
  public ServerId owner() {
    return owner;
  }

  /** The cluster's id, or 0 if this server has yet to learn it. */
  public long cluster() {
    return cluster;
  }

  public void join(long clusterId) {
    cluster = clusterId;
    save();
  }

  private void save() {
    var out = new Encoder().number(Formats.DISK_WRITTEN);
    owner.write(out);
    ledger.putState(out.fixed64(cluster).toBytes());
  }
}
