package tessera.routing;

import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.Event;
import tessera.api.Request;
import tessera.api.Service;
import tessera.base.ServerId;
import tessera.group.api.GroupId;

/** Serves the peers' requests and feeds that are for this server itself, and not for a replica. */
public interface ServerRequestHandler {
  /** The group that such a request or feed is addressed to. No board has it. */
  GroupId GROUP = new GroupId(Integer.MAX_VALUE);

  /** Stands for the feed of a peer's own excerpt of the directory. No board has it either. */
  GroupId EXCERPT = new GroupId(Integer.MAX_VALUE - 1);

  /** Answers at most once, perhaps at once. */
  void serve(Request request, Consumer<Answer> answer);

  /** The name under which the group's board is on record, if another board has taken its own. */
  @Nullable String displacedNameOf(GroupId group);

  /** Streams this server's copy of the directory, after this call returns; null if it has none. */
  Service.@Nullable Watch relay(OptionalLong after, Consumer<Event> events);

  /** Likewise, but only what concerns the peer. */
  Service.@Nullable Watch excerpt(ServerId peer, OptionalLong after, Consumer<Event> events);
}
