package tessera.server.gateway.http;

import static tessera.server.gateway.json.RequestDeniedException.malformed;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tessera.api.BackupRequest;
import tessera.api.Command;
import tessera.base.Decoder;
import tessera.base.Formats;
import tessera.base.MalformedException;
import tessera.base.ServerId;
import tessera.server.gateway.connection.RequestValidator;
import tessera.server.gateway.json.ClientRequest;
import tessera.server.gateway.json.NameSyntax;

/**
 * Converts an admin's requests to {@link Command}s, or throws a {@link
 * tessera.server.gateway.json.RequestDeniedException}.
 */
public final class CommandParser {
  /** The one name outside the pattern of ids that an operator may use. */
  private static final String DIRECTORY = ".directory";

  private static final int MAX_SERVERS = 4_096;

  /** A keeper holds the list of each one's boards while it compares them with the directory. */
  private static final int MAX_ADOPTED_SERVERS = 256;

  private CommandParser() {}

  static String board(@Nullable String id) {
    return DIRECTORY.equals(id) ? DIRECTORY : RequestValidator.boardId(id);
  }

  static ServerId server(@Nullable String name) {
    if (name == null || !NameSyntax.isValid(name)) {
      throw malformed("a server's name must match " + NameSyntax.PATTERN);
    }
    return new ServerId(name);
  }

  public static Command resize(ClientRequest message) {
    if (message.replicas == ClientRequest.ABSENT) {
      throw malformed("say how many with \"replicas\"");
    }
    return new Command.Resize(
        board(message.board), (int) Math.min(message.replicas, Integer.MAX_VALUE));
  }

  public static Command vouch(ClientRequest message) {
    if (message.servers.equals(List.of(Command.Vouch.ALL_SERVERS))) {
      return new Command.Vouch(List.of(), scope(message), message.confirm);
    }
    if (message.servers.size() != 1) {
      throw malformed("\"servers\" must name the one server whose disk you vouch for, or \"*\"");
    }
    return new Command.Vouch(server(message.servers.get(0)), scope(message), message.confirm);
  }

  public static Command acceptLoss(ClientRequest message) {
    if (message.servers.size() > MAX_SERVERS) {
      throw malformed("\"servers\" may name at most " + MAX_SERVERS + " lost servers");
    }
    List<ServerId> lost = message.servers.stream().distinct().map(CommandParser::server).toList();
    return new Command.AcceptLoss(
        lost, scope(message), message.confirm, message.unsafeVersions, message.onlyIfSure);
  }

  public static Command adopt(ClientRequest message) {
    return new Command.AdoptServers(
        someServers(message, MAX_ADOPTED_SERVERS), message.setAside, message.confirm);
  }

  public static Command checkStop(ClientRequest message) {
    return new Command.CheckStop(someServers(message, MAX_SERVERS));
  }

  private static List<ServerId> someServers(ClientRequest message, int most) {
    if (message.servers.isEmpty() || message.servers.size() > most) {
      throw malformed("\"servers\" must name from 1 to " + most + " servers");
    }
    return message.servers.stream().distinct().map(CommandParser::server).toList();
  }

  /**
   * Returns the newest format whose data the command that sent a backup's request can save. Those
   * of earlier releases do not say it, but each has a parameter that the one before lacks.
   */
  static int formatOfBackupCommand(Map<String, List<String>> query) {
    String said = query.getOrDefault("x-format", List.of("")).get(0);
    if (said.matches("[0-9]{1,4}")) {
      return Integer.parseInt(said);
    } else if (query.containsKey("bases")) {
      return Formats.BASES;
    }
    return query.containsKey("copies") ? Formats.SEALED_ERAS : Formats.FIRST_VERSIONED;
  }

  static BackupRequest archival(byte[] body) {
    try {
      BackupRequest request = BackupRequest.read(new Decoder(body));
      if (request instanceof BackupRequest.Retire retire) {
        retire.names().forEach(RequestValidator::boardId);
      } else if (!(request instanceof BackupRequest.ListBoards
          || request instanceof BackupRequest.Probe
          || request instanceof BackupRequest.Succeed
          || request instanceof BackupRequest.ListServers)) {
        RequestValidator.boardId(request.board());
      }
      return request;
    } catch (MalformedException e) {
      throw malformed("this route is for `tessera backup` and `tessera restore`");
    }
  }

  private static String scope(ClientRequest message) {
    return message.board == null ? Command.ALL_BOARDS : board(message.board);
  }
}
