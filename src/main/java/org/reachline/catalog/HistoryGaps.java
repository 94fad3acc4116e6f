package org.reachline.catalog;

import com.google.common.primitives.Longs;
import java.time.Instant;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.reachline.catalog.protocol.CatalogRequest;
import org.reachline.catalog.protocol.CopySummary;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.GroupId;
import org.reachline.catalog.protocol.Roster;
import org.reachline.platform.transport.Peer;

/**
 * The foundings at which the catalog may have lost acknowledged writes, as in a recovery or a restore. Each leaves a key in the
 * table, for those who rely on a write not having happened.
 */
public final class HistoryGaps {
    public static final String PREFIX = "catalog/gap/";

    private static final String WITNESSED = PREFIX + "witnessed-";

    private HistoryGaps() {}

    /** Names the gaps so far. */
    public static Set<String> of(Catalog.Lead lead) {
        return lead.sizes(PREFIX).keySet();
    }

    /** Notes that a group of one member has started on an older disk. Its first witness is enough. */
    static CompletableFuture<Void> note(Catalog.Lead lead, GroupId group, CatalogRequest.Testify testimony) {
        String key = WITNESSED + group.serial();
        return lead.get(key).isPresent()
                ? lead.confirm()
                : lead.write(Map.of(key, Longs.toByteArray(testimony.origin().changedAtMillis())), Set.of());
    }

    /** Returns when that disk had last changed, for the latest such start. */
    public static Optional<Instant> olderDisk(Catalog.Lead lead) {
        return lead.scan(WITNESSED).entrySet().stream()
                .max(Comparator.comparingLong(gap -> Long.parseLong(gap.getKey().substring(WITNESSED.length()))))
                .map(gap -> Instant.ofEpochMilli(Longs.fromByteArray(gap.getValue())));
    }

    /**
     * There is none if every majority of the members has one that vouches for its copy of the source's group, and no copy shows that a later group has served,
     * or a recovery that the list has missed.
     */
    static boolean followsFrom(CopySummary source, Roster roster, Map<Peer, CatalogRequest.Read.Reply> replies) {
        Predicate<Peer> vouches = member -> Stream.ofNullable(replies.get(Group.addressOf(member)))
                .flatMap(reply -> reply.copies().stream())
                .anyMatch(held -> held.vouched() && held.copy().group().equals(source.group()));
        // A recovery by a release up to 0.6.0 shows only in the serial.
        boolean recovered = roster.recoveredUpTo() > 0 && source.group().serial() <= roster.recoveredUpTo();
        boolean overruled = replies.values().stream()
                .flatMap(reply -> reply.copies().stream())
                .filter(held -> held.copy().hasHadLeader())
                .anyMatch(held -> held.madeUnder() != null
                        && held.madeUnder().isAkinTo(roster)
                        && held.madeUnder().hasIdOf(roster)
                        && (held.copy().group().serial() > source.group().serial()
                                || held.madeUnder().recoveredUpTo() > roster.recoveredUpTo()));
        return roster.lineage().awaitsFirstStart()
                || (!source.wasNeverUsed()
                        && (recovered || overruled || roster.group().hasMajority(vouches.negate())));
    }

    /** Returns what a group's seed holds beyond its source. */
    static Map<String, byte[]> notesOf(CatalogRequest.Start start) {
        return start.afterGap() ? Map.of(PREFIX + start.group().asUuid(), new byte[1]) : Map.of();
    }
}
