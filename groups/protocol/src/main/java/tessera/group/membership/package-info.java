/**
 * The view change protocol: propose, wedge, recheck, cut, flush and install. {@link
 * tessera.group.membership.MembershipProtocol} moves a replica through the phases, each of which is
 * a class. Changes of the roster and passes of the ordering token are decided here too.
 *
 * <p>The thread of the event loop owns everything here.
 */
@NullMarked
package tessera.group.membership;

import org.jspecify.annotations.NullMarked;
