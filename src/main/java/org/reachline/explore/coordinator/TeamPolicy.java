package org.reachline.explore.coordinator;

import java.util.List;
import org.reachline.explore.Assignment;
import org.reachline.explore.group.SearchSession;
import org.reachline.explore.message.Note;
import org.reachline.explore.message.SearchParty;
import org.reachline.explore.message.WaveReport;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Progress;

/**
 * Decides when one owner on the coordinator's node searches with a <i>team</i> of that node's threads, and how large that is. A team gains
 * nearly as much as it has threads, and separate owners about the square root of their number. Used by the coordinator's thread.
 */
final class TeamPolicy {
    /** A team shrinks once it is this many times as large as is useful. */
    private static final int EXCESS_TO_SHRINK = 4;

    /** A team of this size does without one thread while paths are sought. */
    private static final int LEAST_TO_LEND = 12;

    private final SearchSession session;
    private final Balancer balancer;
    private final SearchControl handle;
    private final long startNanos;
    private boolean allowed;
    private boolean lent;
    private int useful = 1;
    private int mostUseful = 1;

    TeamPolicy(SearchSession session, Balancer balancer, SearchControl handle, boolean allowed) {
        this.session = session;
        this.balancer = balancer;
        this.handle = handle;
        this.allowed = allowed;
        startNanos = session.nanoTime();
    }

    /** Whether a search may have a team. */
    static boolean suits(
            SearchSession session, CheckOptions options, Manifest from, Crowding crowding, SpillPolicy spill) {
        return session.environment().mostThreads() > 1
                && session.space().under(from.encoding()).tuning().sharesTables()
                && session.space().stretches(from.encoding()).isEmpty()
                && options.spread() == 0
                && crowding == Crowding.NONE
                && !spill.spilling();
    }

    static boolean isOneNode(SearchSession session, List<Assignment.Member> members) {
        return localThreads(session, members) == allThreads(members);
    }

    /** The balancer has seen the report. */
    void observe(WaveReport status) {
        allowed &= status.notesOf(Note.Crowded.class).isEmpty();
        boolean young =
                session.nanoTime() - startNanos < session.environment().limits().aloneNanos();
        int now = young
                ? 1
                : Math.min(balancer.usefulThreads(), session.environment().mostThreads());
        useful = now > useful || now <= useful / EXCESS_TO_SHRINK ? now : useful;
        mostUseful = Math.max(mostUseful, useful);
    }

    /** Whether the search is better off without further owners. */
    boolean staysTogether() {
        List<Assignment.Member> members = handle.members();
        long local = localThreads(session, members);
        return hasOneOwner()
                && (isOneNode(session, members)
                        || (local * local >= allThreads(members) && !balancer.needsAllMembers()));
    }

    /** Returns the threads that each owner may use. */
    int threads(Progress.Phase phase) {
        return granted(phase) - (lent && canLend(phase) ? 1 : 0);
    }

    boolean canLend(Progress.Phase phase) {
        return granted(phase) >= LEAST_TO_LEND;
    }

    /** Says whether the coordinator is using one of the team's cores. */
    void lend(boolean inUse) {
        lent = inUse;
    }

    private int granted(Progress.Phase phase) {
        return hasOneOwner() ? Math.clamp(localThreads(session, handle.members()), 1, usefulThreads(phase)) : 1;
    }

    /** Returns how many cores the search could use, given how many separate owners could. */
    int usefulCores(Progress.Phase phase, int usefulOwners) {
        long most = session.environment().mostThreads();
        if (!hasOneOwner() || usefulOwners > most * most) {
            return usefulOwners;
        }
        if (isOneNode(session, handle.members())) {
            return usefulThreads(phase);
        }
        // Cores on other nodes are of no use to a team.
        return Math.max(granted(phase), staysTogether() ? 1 : usefulOwners);
    }

    /** The count, and the work on the counted states, is as wide as the search has ever been. */
    private int usefulThreads(Progress.Phase phase) {
        return phase == Progress.Phase.COUNTING || phase == Progress.Phase.JUDGING
                ? mostUseful
                : phase == Progress.Phase.SEARCHING ? useful : 1;
    }

    private boolean hasOneOwner() {
        List<SearchParty> owners = balancer.current().owners();
        return allowed && owners.size() == 1 && session.isLocal(owners.getFirst());
    }

    private static int localThreads(SearchSession session, List<Assignment.Member> members) {
        String self = session.environment().self().name();
        return allThreads(members.stream()
                .filter(member -> member.peer().name().equals(self))
                .toList());
    }

    private static int allThreads(List<Assignment.Member> members) {
        return members.stream().mapToInt(Assignment.Member::threads).sum();
    }
}
