package tessera.server.backup;

import static java.util.stream.Collectors.joining;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import tessera.api.Answer;
import tessera.api.BackupRequest;
import tessera.api.Report;
import tessera.api.Standing;
import tessera.backup.BackupException;
import tessera.backup.BackupManifest;
import tessera.base.Address;
import tessera.base.ClusterId;

/**
 * Keeps a restore from serving beside the cluster that its backup was taken of. A new server calls
 * the old ones, so that no token goes to an address which may be a stranger's by now.
 */
public final class OldServers {
  /** Which of the two clusters a {@link #succeed} has left fenced. */
  public enum Fenced {
    NEITHER,
    OLD,
    /** Its restore had ended, and it has now been declared a trial. */
    NEW
  }

  private static final int MAX_NAMED = 5;
  private static final long POLL_MILLIS = 200;

  private final long source;
  private final List<Address> addresses;

  public OldServers(BackupManifest backup) {
    this.source = backup.cluster();
    this.addresses = backup.origin().servers();
  }

  /** Throws a {@link BackupException} if any of them answers. */
  public void requireSilent(HttpCluster cluster) throws InterruptedException {
    List<Standing> running = findUnfenced(cluster);
    if (!running.isEmpty()) {
      throw new BackupException(
          "the backup's cluster still runs on "
              + describe(running)
              + ". Stop its servers, or give --replace to fence them. For a trial, give the new"
              + " servers a secret of their own");
    }
  }

  /** Tells the new cluster where they are. If it replaces them, waits for those that answer. */
  public Fenced succeed(HttpCluster cluster, boolean replaces, boolean isTrial, Duration patience)
      throws InterruptedException {
    Answer answer = ask(cluster, new BackupRequest.Succeed(source, replaces, addresses, isTrial));
    if (isTooOld(answer) && (replaces || isTrial)) {
      String flag = replaces ? "--replace" : "--trial";
      throw new BackupException(flag + " needs servers of this release, in its format");
    } else if (answer instanceof Report.Accepted) {
      return Fenced.NEW;
    } else if (isTooOld(answer)
        || !BackupException.expect(Answer.Created.class, answer, "the directory").fresh()
        || !replaces) {
      return Fenced.NEITHER;
    }
    Instant deadline = Instant.now().plus(patience);
    for (var left = findUnfenced(cluster); !left.isEmpty(); left = findUnfenced(cluster)) {
      if (Instant.now().isAfter(deadline)) {
        throw new BackupException(
            "the old servers %s take no fence, as those of an earlier release may not: stop them, and run this again"
                .formatted(describe(left)));
      }
      Thread.sleep(POLL_MILLIS);
    }
    return Fenced.OLD;
  }

  /** Returns those of the first batch that has any. Servers of an earlier release find none. */
  private List<Standing> findUnfenced(HttpCluster cluster) throws InterruptedException {
    var found = new ArrayList<Standing>();
    int step = BackupRequest.Probe.MAX_ADDRESSES;
    for (int first = 0; first < addresses.size() && found.isEmpty(); first += step) {
      List<Address> some = addresses.subList(first, Math.min(addresses.size(), first + step));
      Answer answer = ask(cluster, new BackupRequest.Probe(some));
      if (isTooOld(answer)) {
        break;
      }
      for (Answer each : BackupException.expect(Answer.Batch.class, answer, "--url").answers()) {
        if (each instanceof Report.Introduction other
            && ClusterId.lineageOf(other.standing().cluster().id())
                == ClusterId.lineageOf(source)) {
          found.add(other.standing());
        }
      }
    }
    return found;
  }

  private static Answer ask(HttpCluster cluster, BackupRequest request)
      throws InterruptedException {
    return cluster.await(done -> cluster.ask(request, done));
  }

  private static boolean isTooOld(Answer answer) {
    return answer instanceof Answer.Invalid invalid
        && invalid.reason() == Answer.Invalid.Reason.MALFORMED;
  }

  private static String describe(List<Standing> servers) {
    return servers.stream()
        .map(it -> it.server() + " (" + it.address() + ")")
        .sorted()
        .limit(MAX_NAMED)
        .collect(joining(", "));
  }
}
