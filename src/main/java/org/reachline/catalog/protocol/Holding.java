package org.reachline.catalog.protocol;

import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A copy that a node offers to found a group on.
 *
 * @param madeUnder the list of members in its label, unless that is lost
 * @param vouched whether it surely holds all that its node has acknowledged in its group
 */
public record Holding(CopySummary copy, @Nullable Roster madeUnder, boolean vouched) {
    /**
     * Leaves out the copies that others show to be a poor start. Those are imported afterwards, if they are this cluster's.
     *
     * @param roster the list for the new group
     */
    public static List<Holding> credible(List<Holding> all, Roster roster) {
        int surest = all.stream()
                .filter(each -> each.counts(roster))
                .mapToInt(Holding::certainty)
                .max()
                .orElse(0);
        List<Holding> own = ofNearestCatalog(groupsWith(all, each -> each.certainty() >= surest), roster);
        // An old disk that has served by itself has the later group, but not the writes of the present members.
        return own.stream().anyMatch(each -> each.hasServedUnder(roster))
                ? groupsWith(own, each -> each.hasMembersOf(roster))
                : own;
    }

    /** Keeps the copies of the list's own catalog. Its predecessors' count only as far back as it takes to find one that has served. */
    private static List<Holding> ofNearestCatalog(List<Holding> all, Roster roster) {
        List<String> ids = roster.lineage().ids();
        int nearest = all.stream()
                .filter(each -> each.counts(roster) && each.hasBeenWrittenTo())
                .flatMap(each -> Stream.ofNullable(each.madeUnder))
                .map(Roster::lineage)
                .filter(lineage -> !lineage.awaitsFirstStart() && ids.contains(lineage.id()))
                .mapToInt(lineage -> ids.indexOf(lineage.id()))
                .min()
                .orElse(ids.size() - 1);
        List<String> wanted = ids.subList(0, nearest + 1);
        return groupsWith(
                all,
                each -> each.madeUnder == null
                        || wanted.contains(each.madeUnder.lineage().id()));
    }

    /** Tells whether its label names another catalog than a list's. */
    public boolean isOfOtherCatalogThan(Roster roster) {
        return madeUnder != null && !madeUnder.hasIdOf(roster);
    }

    private boolean hasBeenWrittenTo() {
        return copy.hasHadLeader() || copy.acknowledged().index() > Position.SEED_INDEX;
    }

    /** Keeps the wanted copies, and all others of their groups. */
    private static List<Holding> groupsWith(List<Holding> all, Predicate<Holding> wanted) {
        Set<GroupId> groups = all.stream()
                .filter(wanted)
                .map(each -> each.copy.group())
                .filter(group -> group.random() != 0)
                .collect(Collectors.toSet());
        return all.stream()
                .filter(wanted.or(each -> groups.contains(each.copy.group())))
                .toList();
    }

    /** A certificate shows whose a copy is. Addresses, which are all that early releases stored, only suggest it. */
    private int certainty() {
        return madeUnder == null ? 0 : madeUnder.certificates().isEmpty() ? 1 : 2;
    }

    /** Tells whether it holds something, or has lost writes that no recovery has given up. */
    private boolean counts(Roster roster) {
        return (copy.condition() != CopySummary.Condition.UNUSABLE && !copy.wasNeverUsed())
                || (copy.acknowledged().index() > Position.SEED_INDEX
                        && copy.group().serial() > roster.recoveredUpTo());
    }

    private boolean hasServedUnder(Roster roster) {
        return copy.intact()
                && copy.condition() == CopySummary.Condition.READ
                && copy.hasHadLeader()
                && hasMembersOf(roster)
                && (hasIssued(roster)
                        || (madeUnder != null && madeUnder.edition().equals(roster.edition())));
    }

    private boolean hasMembersOf(Roster roster) {
        return hasIssued(roster) || (madeUnder != null && madeUnder.group().isSameAs(roster.group()));
    }

    private boolean hasIssued(Roster roster) {
        return roster.madeIn() != 0 && roster.madeIn() == copy.group().random();
    }
}
