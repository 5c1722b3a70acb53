package tessera.server.backup;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.api.AnswerCodec;
import tessera.api.BackupRequest;
import tessera.backup.ClusterClient;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.Formats;
import tessera.base.MalformedException;
import tessera.base.ServerId;
import tessera.board.machine.BoardRefusals;

/**
 * The HTTP client through which backups and restores reach a cluster. A request goes directly to
 * one of its board's servers, so that no single server carries the whole backup, and is retried on
 * others if that fails. Callbacks run on the thread that calls {@link #await}.
 */
public final class HttpCluster implements ClusterClient, AutoCloseable {
  private static final String PATH =
      "/v1/archival?timeoutMs=3000&copies=true&bases=true&x-format=" + Formats.DISK.newest();
  private static final int CONNECT_MILLIS = 2_000;
  private static final int READ_MILLIS = 5_000;
  private static final long FIRST_PAUSE_MILLIS = 10;
  private static final long LONGEST_PAUSE_MILLIS = 500;

  /**
   * A server that failed is avoided for this long. Otherwise a paused server would cost every
   * request a timeout.
   */
  private static final long AVOID_NANOS = SECONDS.toNanos(10);

  /** So many of a board's own servers are tried before the entrance, which is known to answer. */
  private static final int DIRECT_TRIES = 2;

  private static final Duration LATER_PATIENCE = Duration.ofSeconds(10);

  private final URI entrance;
  private final String path;
  private final Map<ServerId, URI> urls;
  private final String token;
  private final Duration patience;
  private final ExecutorService callers;
  private final UploadWindow window = new UploadWindow(READ_MILLIS);
  private final Map<URI, Long> failedAtNanos = new ConcurrentHashMap<>();
  private final Map<String, List<ServerId>> rosters = new HashMap<>();
  private volatile boolean hasGivenUp;

  /** The queue's length is at most the number of requests in flight, which the caller bounds. */
  private final BlockingQueue<Runnable> answers = new LinkedBlockingQueue<>();

  /**
   * Only {@code entrance} needs to be reachable from the operator's machine.
   *
   * @param id the cluster's id. A server of any other cluster refuses every request. If it is
   *     empty, none does
   * @param patience how long one request is retried
   */
  public HttpCluster(
      URI entrance,
      String id,
      Map<ServerId, URI> urls,
      String token,
      int width,
      Duration patience) {
    System.setProperty("http.maxConnections", Integer.toString(width));
    this.entrance = entrance;
    this.path = id.isEmpty() ? PATH : PATH + "&cluster=" + id;
    this.urls = urls;
    this.token = token;
    this.patience = patience;
    this.callers = Executors.newFixedThreadPool(width);
  }

  /** Starts a task, and runs its callbacks until it produces a result. */
  public <T> T await(Consumer<Consumer<T>> task) throws InterruptedException {
    List<T> result = new ArrayList<>(1);
    task.accept(result::add);
    while (result.isEmpty()) {
      answers.take().run();
    }
    return result.get(0);
  }

  @Override
  public void ask(BackupRequest request, Consumer<Answer> answer) {
    List<URI> choices = choicesFor(request);
    callers.execute(
        () -> {
          Answer given = sendWithRetries(request, choices);
          answers.add(
              () -> {
                if (given instanceof Answer.Listing page) {
                  page.boards().forEach(board -> rosters.put(board.spec().name(), board.roster()));
                }
                answer.accept(given);
              });
        });
  }

  @Override
  public void close() {
    callers.shutdownNow();
  }

  /**
   * Orders the servers to try. Followers come first, as they have less load. The copy is read from
   * a different server than the other requests, so that two replicas agree on what is backed up.
   */
  private List<URI> choicesFor(BackupRequest request) {
    List<ServerId> roster = rosters.get(request.board());
    var servers = new ArrayList<>(roster != null ? roster : urls.keySet());
    int first = request instanceof BackupRequest.Copy ? 1 : 2;
    Collections.rotate(servers, roster != null ? first : request.board().hashCode());
    var choices =
        new ArrayList<>(servers.stream().map(urls::get).filter(Objects::nonNull).toList());
    // The entrance recurs, or one refusal of it would leave the wait to servers that are gone.
    int place = request.board().isEmpty() ? 0 : Math.min(DIRECT_TRIES, choices.size());
    for (; place <= choices.size(); place += 1 + DIRECT_TRIES) {
      choices.add(place, entrance);
    }
    return choices;
  }

  private Answer sendWithRetries(BackupRequest request, List<URI> choices) {
    var body = new Encoder();
    request.write(body);
    long deadlineNanos = System.nanoTime() + patienceFor(request).toNanos();
    long pauseMillis = FIRST_PAUSE_MILLIS;
    boolean hasTriedEntrance = false;
    for (int attempt = 0; ; attempt++) {
      URI url = choices.get(attempt % choices.size());
      hasTriedEntrance |= url.equals(entrance);
      if (isAvoided(url) && !choices.stream().allMatch(this::isAvoided)) {
        continue;
      }
      byte[] bytes = body.toBytes();
      long queuedNanos = System.nanoTime();
      int readMillis;
      try {
        readMillis = window.acquire(bytes.length);
      } catch (InterruptedException closed) {
        return new Answer.Unknown("the command has ended");
      }
      deadlineNanos += System.nanoTime() - queuedNanos;
      Answer answer;
      try {
        if (window.isSilentFor(patience.plusMillis(READ_MILLIS), System.nanoTime())) {
          return new Answer.Unknown("no server has answered for " + patience.toSeconds() + " s");
        }
        answer = attempt(url, bytes, readMillis, isOptional(request));
      } finally {
        window.release(bytes.length);
      }
      // A board that is being deleted never shows its history or its retention again.
      boolean isSealedOff = isOptional(request) && answer.equals(BoardRefusals.sealed());
      boolean mayPass = ClusterClient.isWorthRetrying(answer) && !isSealedOff;
      if (!mayPass || (hasTriedEntrance && System.nanoTime() - deadlineNanos > 0)) {
        if (mayPass) {
          hasGivenUp = true;
        }
        return answer;
      }
      try {
        Thread.sleep(pauseMillis);
      } catch (InterruptedException closed) {
        return answer;
      }
      pauseMillis = Math.min(LONGEST_PAUSE_MILLIS, pauseMillis * 3 / 2);
    }
  }

  private static boolean isOptional(BackupRequest request) {
    return request instanceof BackupRequest.Retain
        || request instanceof BackupRequest.ReadHistory
        || request instanceof BackupRequest.ListServers
        || request instanceof BackupRequest.Trace
        || request instanceof BackupRequest.Probe
        || request instanceof BackupRequest.Succeed
        || request instanceof BackupRequest.LoadHistory;
  }

  /**
   * A backup goes on without a board. Those that are stuck together have had their time by then.
   */
  private Duration patienceFor(BackupRequest request) {
    boolean isRead =
        request instanceof BackupRequest.Export || request instanceof BackupRequest.ReadHistory;
    return isRead && hasGivenUp ? Collections.min(List.of(patience, LATER_PATIENCE)) : patience;
  }

  private boolean isAvoided(URI url) {
    Long failedNanos = failedAtNanos.get(url);
    return failedNanos != null && System.nanoTime() - failedNanos < AVOID_NANOS;
  }

  /** Sends a request once. It is optional if servers of an earlier release do not know it. */
  private Answer attempt(URI url, byte[] body, int readMillis, boolean isOptional) {
    long startNanos = System.nanoTime();
    boolean isConnected = false;
    try {
      var http = (HttpURLConnection) ApiUrls.of(url, path).toURL().openConnection(Proxy.NO_PROXY);
      http.setRequestProperty("Authorization", "Bearer " + token);
      http.setRequestProperty("Content-Type", "application/octet-stream");
      http.setConnectTimeout(CONNECT_MILLIS);
      http.setReadTimeout(readMillis);
      http.setDoOutput(true);
      http.getOutputStream().write(body);
      isConnected = true;
      int status = http.getResponseCode();
      if (status != HttpURLConnection.HTTP_OK) {
        http.disconnect();
        String why = url + " answered with HTTP status " + status;
        if (status == HttpURLConnection.HTTP_BAD_REQUEST && isOptional) {
          return new Answer.Invalid(Answer.Invalid.Reason.MALFORMED, why);
        }
        boolean isDenied =
            status == HttpURLConnection.HTTP_UNAUTHORIZED
                || status == HttpURLConnection.HTTP_FORBIDDEN;
        // Any other address may have gone to a server with another secret.
        return isDenied && url.equals(entrance)
            ? new Answer.Invalid(
                Answer.Invalid.Reason.FORBIDDEN,
                why + ": a backup takes a token made with --backup, and a restore an admin's")
            : new Answer.Unknown(why);
      }
      window.onAnswered(body.length, NANOSECONDS.toMillis(System.nanoTime() - startNanos));
      try (InputStream in = http.getInputStream()) {
        return AnswerCodec.read(new Decoder(in.readAllBytes()));
      }
    } catch (IOException | MalformedException e) {
      if (isConnected && e instanceof SocketTimeoutException) {
        window.onTimeout(body.length, System.nanoTime());
      }
      failedAtNanos.put(url, System.nanoTime());
      return new Answer.Unknown("no answer from " + url + " (" + e.getMessage() + ")");
    }
  }
}
