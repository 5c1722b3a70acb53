package tessera.discovery;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.ServerId;
import tessera.log.Ledger;
import tessera.log.Log;

/**
 * The servers that an operator named for a loss of the directory, and of which this server has no
 * record. They are kept on disk until the directory has them, because the command cannot be given
 * again once the directory works, and their boards would be denied.
 */
public final class NamedStrangers {
  private static final int LEDGER = 3;

  private final Log log;
  private final Ledger ledger;
  private final Set<ServerId> servers = new TreeSet<>();

  /** The era that the loss ends. */
  private int lostEra;

  public NamedStrangers(Log log) {
    this.log = log;
    this.ledger = log.ledger(Log.Namespace.SERVER, LEDGER);
    byte[] state = ledger.state();
    if (state != null) {
      var in = new Decoder(state);
      lostEra = in.int31();
      servers.addAll(in.list(ServerId::read));
    }
  }

  /** Runs the action once the names would outlast a crash. */
  public void add(List<ServerId> named, int era, Runnable then) {
    if (named.isEmpty()) {
      then.run();
      return;
    }
    servers.addAll(named);
    lostEra = era;
    save();
    log.afterSync(then);
  }

  public List<ServerId> awaitedIn(int era) {
    return era > lostEra ? List.copyOf(servers) : List.of();
  }

  public void onRecorded(List<ServerId> recorded, int era) {
    if (era > lostEra && servers.removeIf(recorded::contains)) {
      save();
    }
  }

  private void save() {
    if (servers.isEmpty()) {
      ledger.erase();
    } else {
      ledger.putState(new Encoder().number(lostEra).list(servers, ServerId::write).toBytes());
    }
  }
}
