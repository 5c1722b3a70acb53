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

/**
 * Serves the requests and feeds that peers address to this server itself, rather than to one of its
 * replicas.
 */
public interface ServerRequestHandler {
  /** The reserved group id that such a request or feed is addressed to. No board has it. */
  GroupId GROUP = new GroupId(Integer.MAX_VALUE);

  /** The reserved group id for the feed of a peer's own excerpt of the directory. */
  GroupId EXCERPT = new GroupId(Integer.MAX_VALUE - 1);

  /** Serves a request. It answers at most once, possibly within this call. */
  void serve(Request request, Consumer<Answer> answer);

  /** Returns why no replica here may serve the request, or null if they may. */
  @Nullable Answer refusalOf(GroupId group, Request request);

  /**
   * Returns the name under which the group's board is recorded, if another board has taken its own.
   */
  @Nullable String displacedNameOf(GroupId group);

  /** Whether this server's copy of the directory has the group under any other name. */
  boolean isListedOtherwise(GroupId group, String name);

  /** Streams this server's copy of the directory, after this call returns; null if it has none. */
  Service.@Nullable Watch relay(OptionalLong after, Consumer<Event> events);

  /** Like {@link #relay}, but streams only the entries that concern the peer. */
  Service.@Nullable Watch excerpt(ServerId peer, OptionalLong after, Consumer<Event> events);

  /** Is told that the group's replica here has confirmed a change, or has voted for a move. */
  default void onConfirmed(GroupId group) {}

  /** Returns the refusal that a fence has for the request now, if there is one. */
  default Answer.@Nullable Refused fenceAgainst(GroupId group, Request request) {
    return null;
  }
}
