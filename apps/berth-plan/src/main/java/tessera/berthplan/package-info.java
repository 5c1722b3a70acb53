/**
 * The berth plan app, which records which ship is at which berth, with which cranes, and when. No
 * two calls occupy the same berth or crane at the same time.
 *
 * <p>An edit is parsed into {@link tessera.berthplan.Op}s, which run against a {@link
 * tessera.berthplan.Draft}. Only a draft that passes every check changes the {@link
 * tessera.berthplan.BerthPlan}. A valid edit of a single call needs no draft: see {@link
 * tessera.berthplan.SingleCallEdit}. For each call and piece of equipment that it names, an edit
 * examines O(log n) of the plan's calls. {@link tessera.berthplan.PartHash} defines the hash.
 *
 * <p>A server has thousands of plans, and nearly all of them are outside its CPU caches. A plan is
 * therefore a few arrays that are updated in place: {@link tessera.berthplan.Calls} and {@link
 * tessera.berthplan.Equipment} each pack their data into a {@link
 * tessera.berthplan.PackedHashTable}. The fast path makes no object for a call or a text.
 *
 * <p>Only one thread at a time uses a plan. The app itself may be shared.
 */
@NullMarked
package tessera.berthplan;

import org.jspecify.annotations.NullMarked;
