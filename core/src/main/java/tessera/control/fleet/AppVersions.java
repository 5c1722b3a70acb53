package tessera.control.fleet;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.Event;
import tessera.api.Request;
import tessera.app.App;
import tessera.base.ServerId;
import tessera.board.machine.MissingAppException;
import tessera.directory.BoardEntry;
import tessera.directory.DirectoryMirror;
import tessera.directory.FleetPosition;
import tessera.directory.ServerEntry;
import tessera.guard.GuardedApp;

/**
 * Ensures that every running server has every app version that any board was created with, so that
 * a board can be placed, repaired and reached anywhere. A board cannot be created while some server
 * lacks its app. A server that starts without a required app stops, and reports which one is
 * missing.
 */
public final class AppVersions implements DirectoryMirror.Listener {
  private static final int MAX_SERVERS_NAMED = 8;
  private static final int RETRY_MILLIS = 1_000;

  private final List<App> apps;
  private final List<String> names;
  private final DirectoryMirror mirror;
  private final Consumer<String> fatal;

  public AppVersions(List<App> apps, DirectoryMirror mirror, Consumer<String> fatal) {
    this.apps = apps;
    this.names = apps.stream().map(App::name).toList();
    this.mirror = mirror;
    this.fatal = fatal;
    mirror.addListener(this);
  }

  /** The users' apps that this server has, with their versions. */
  public List<String> loaded() {
    return names.stream().filter(AppVersions::hasVersion).toList();
  }

  /** Whether the board's app may keep {@code seq}s as versions that no loss can safely renew. */
  public boolean mayHaveUndeclaredVersions(BoardEntry board) {
    return apps.stream()
        .filter(app -> app.name().equals(board.settings().app()))
        .anyMatch(app -> app instanceof GuardedApp own && own.mayHaveUndeclaredVersions());
  }

  /**
   * Adds the app version to a request. A new board gets the version loaded last, and an existing
   * board keeps its own.
   */
  Request.CreateBoard withVersion(Request.CreateBoard request) {
    BoardEntry board = mirror.directory().board(request.board());
    String app =
        board != null && isVersionOf(request.app(), board.settings().app())
            ? board.settings().app()
            : newest(request.app(), names);
    return new Request.CreateBoard(
        request.board(),
        app,
        request.replicas(),
        request.affinity(),
        request.servers(),
        request.initJson());
  }

  /**
   * Why the board cannot be made yet, or null. A jar reaches the servers one by one, so this passes
   * with their restarts. The server that is asked may itself be one that lacks the app.
   */
  Answer.@Nullable Refused obstacleTo(Request.CreateBoard request) {
    String app =
        names.contains(request.app())
            ? request.app()
            : servers()
                .flatMap(server -> server.apps().stream())
                .filter(name -> isVersionOf(request.app(), name))
                .findFirst()
                .orElse(request.app());
    if (!hasVersion(app) || mirror.directory().board(request.board()) != null) {
      return null;
    }
    List<ServerId> lacking =
        servers()
            .filter(server -> !server.apps().contains(app))
            .map(ServerEntry::id)
            .limit(MAX_SERVERS_NAMED)
            .toList();
    return lacking.isEmpty()
        ? null
        : new Answer.Refused(
            Answer.Refused.Reason.CATCHING_UP,
            "every server needs the app " + app + " first; restart " + lacking + " with its jar",
            RETRY_MILLIS);
  }

  private Stream<ServerEntry> servers() {
    return mirror.directory().positions().stream()
        .filter(position -> position.duty() != FleetPosition.Duty.REMOVED)
        .map(FleetPosition::server);
  }

  @Override
  public void onAdvanced(Event event) {
    for (String app : mirror.directory().apps()) {
      if (hasVersion(app) && !names.contains(app)) {
        fatal.accept(MissingAppException.advice(app));
      }
    }
  }

  /** Returns the app's last version among these. */
  static String newest(String app, List<String> names) {
    return names.stream()
        .filter(name -> isVersionOf(app, name))
        .reduce(app, (earlier, later) -> later);
  }

  private static boolean isVersionOf(String app, String name) {
    return GuardedApp.withoutVersion(name).equals(app);
  }

  private static boolean hasVersion(String name) {
    return !isVersionOf(name, name);
  }
}
