package tessera.server.gateway;

import static tessera.server.gateway.Denial.malformed;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.api.Archival;
import tessera.api.Command;
import tessera.base.Decoder;
import tessera.base.MalformedException;
import tessera.base.ServerId;

/** Makes {@link Command}s of an admin's requests, or throws a {@link Denial}. */
final class Orders {
  /** The one name outside the pattern of ids that an operator may use. */
  private static final String DIRECTORY = ".directory";

  private static final int MAX_LOST_SERVERS = 4_096;

  private Orders() {}

  static String board(@Nullable String id) {
    return DIRECTORY.equals(id) ? DIRECTORY : Admission.boardId(id);
  }

  static ServerId server(@Nullable String name) {
    if (name == null || !Names.isValid(name)) {
      throw malformed("a server's name must match " + Names.PATTERN);
    }
    return new ServerId(name);
  }

  static Command resize(Message message) {
    if (message.replicas == Message.ABSENT) {
      throw malformed("say how many with \"replicas\"");
    }
    return new Command.Resize(
        board(message.board), (int) Math.min(message.replicas, Integer.MAX_VALUE));
  }

  static Command vouch(Message message) {
    if (message.servers.size() != 1) {
      throw malformed("\"servers\" must name the one server whose disk you vouch for");
    }
    return new Command.Vouch(server(message.servers.get(0)), scope(message), message.confirm);
  }

  static Command acceptLoss(Message message) {
    if (message.servers.isEmpty() || message.servers.size() > MAX_LOST_SERVERS) {
      throw malformed("\"servers\" must name the servers whose disks are lost");
    }
    List<ServerId> lost = message.servers.stream().distinct().map(Orders::server).toList();
    return new Command.AcceptLoss(lost, scope(message), message.confirm);
  }

  static Archival archival(byte[] body) {
    try {
      Archival request = Archival.read(new Decoder(body));
      if (!(request instanceof Archival.ListBoards)) {
        Admission.boardId(request.board());
      }
      return request;
    } catch (MalformedException e) {
      throw malformed("this route is for `tessera backup` and `tessera restore`");
    }
  }

  private static String scope(Message message) {
    return message.board == null ? Command.ALL_BOARDS : board(message.board);
  }
}
