package org.reachline.catalog;

import com.google.common.primitives.Longs;
import java.io.IOException;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.reachline.catalog.leftover.PagedTable;
import org.reachline.catalog.protocol.CatalogRequest;
import org.reachline.catalog.protocol.CopySummary;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.GroupId;
import org.reachline.catalog.protocol.Reach;
import org.reachline.catalog.protocol.Roster;
import org.reachline.catalog.raft.Salvage;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.transport.Peer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The foundings at which the catalog may have lost acknowledged writes, as in a recovery or a restore. Each leaves a key in the
 * table, for those who rely on a write not having happened.
 */
public final class HistoryGaps {
    private static final Logger LOG = LoggerFactory.getLogger(HistoryGaps.class);

    public static final String PREFIX = "catalog/gap/";

    private static final String WITNESSED = PREFIX + "witnessed-";

    /** The prefix of the notes on foundings that went by the operator's word. */
    private static final String VOUCHED = "catalog/vouched-for/";

    /** The group with this serial was founded on a source, and all earlier ones were to have acknowledged no more than that held. */
    record Vouched(Roster list, Reach source, long serial) {
        /** Serials order only the groups of one catalog. */
        boolean isRefutedBy(Salvage.Extent copy) {
            return list.isAkinTo(copy.list())
                    && list.hasIdOf(copy.list())
                    && copy.reach().isBeyond(source)
                    && copy.reach().group().serial() < serial;
        }
    }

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

    /** Notes a gap for each founding that lacked a write which a leftover copy knew to be committed, against the operator's word. */
    public static CompletableFuture<Void> noteThoseShownBy(PagedTable leftover, Catalog.Lead lead) throws IOException {
        SortedMap<String, byte[]> notes = lead.scan(VOUCHED);
        Optional<byte[]> shown = notes.isEmpty() ? Optional.empty() : leftover.readIfWhole(Salvage.ACKNOWLEDGED);
        Map<String, byte[]> gaps = new HashMap<>();
        shown.map(bytes -> Cbor.read(bytes, Salvage.Extent.class))
                .ifPresent(extent -> notes.forEach((key, value) -> {
                    Vouched note = Cbor.read(value, Vouched.class);
                    String gap = PREFIX + key.substring(VOUCHED.length());
                    if (note.isRefutedBy(extent) && lead.get(gap).isEmpty()) {
                        gaps.put(gap, new byte[1]);
                    }
                }));
        if (gaps.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        LOG.warn(
                "The catalog was started with --nothing-restored, but a copy that has returned shows writes that it lacked. They are being merged. All tokens have ended");
        return lead.write(gaps, Set.of());
    }

    /** Returns when that disk had last changed, for the latest such start. */
    public static Optional<Instant> olderDisk(Catalog.Lead lead) {
        return lead.scan(WITNESSED).entrySet().stream()
                .max(Comparator.comparingLong(gap -> Long.parseLong(gap.getKey().substring(WITNESSED.length()))))
                .map(gap -> Instant.ofEpochMilli(Longs.fromByteArray(gap.getValue())));
    }

    /** There is none if every majority of the members has one that vouches for its copy of the source's group, and none {@linkplain #isShownBy shows}. */
    static boolean followsFrom(CopySummary source, Roster roster, Map<Peer, CatalogRequest.Read.Reply> replies) {
        Predicate<Peer> vouches = member -> Stream.ofNullable(replies.get(Group.addressOf(member)))
                .flatMap(reply -> reply.copies().stream())
                .anyMatch(held -> held.vouched() && held.copy().group().equals(source.group()));
        return isShownBy(source, roster, replies)
                || (!source.wasNeverUsed() && roster.group().hasMajority(vouches.negate()));
    }

    /** Tells whether there was a recovery since the source, or a copy shows that a later group has served, or a recovery that the list has missed. */
    static boolean isShownBy(CopySummary source, Roster roster, Map<Peer, CatalogRequest.Read.Reply> replies) {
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
        return roster.lineage().awaitsFirstStart() || (!source.wasNeverUsed() && (recovered || overruled));
    }

    /** Returns what a group's seed holds beyond its source. */
    static Map<String, byte[]> notesOf(CatalogRequest.Start start) {
        CopySummary source = start.source();
        return switch (start.past()) {
            case WHOLE -> Map.of();
            case GAP -> Map.of(PREFIX + start.group().asUuid(), new byte[1]);
            case VOUCHED_FOR ->
                Map.of(
                        VOUCHED + start.group().asUuid(),
                        Cbor.write(new Vouched(
                                start.roster(),
                                new Reach(source.group(), source.last(), source.changedAtMillis()),
                                start.group().serial())));
        };
    }
}
