package org.reachline.check.plan;

import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Streams;
import com.google.common.primitives.Bytes;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.reachline.model.Claim;
import org.reachline.model.task.Task;
import org.reachline.model.task.Verdict;
import org.reachline.model.task.Witness;
import org.reachline.platform.store.Cbor;

/**
 * The verdicts on all claims that were put to tasks with one {@link TaskDynamics}. They share one stored value, so a look-up
 * is one read. Two processes that add at the same moment may lose a verdict, which costs time only. Thread-safe, and may block.
 */
final class StoredVerdicts {
    private static final byte[] KIND = "verdicts 2 ".getBytes(StandardCharsets.US_ASCII);

    /** Beyond this many, or the moves of one result, the oldest are forgotten. So many fit into one value of a cluster's store. */
    private static final int MOST_ENTRIES = 100_000;

    private final WriteBehind store;

    /**
     * A verdict, in the indexes of the dynamics' canonical form.
     *
     * @param question see {@link VerdictKey}
     * @param least with {@code limit}, the bounds that the verdict is about
     */
    record Entry(byte[] question, long least, long limit, Verdict verdict) {
        static Entry of(VerdictKey key, Claim claim, Verdict own) {
            Verdict verdict = key.toStore().apply(own);
            return claim instanceof Claim.LeadsTo leads
                    ? new Entry(key.question(), leads.least(), leads.limit(), verdict)
                    : new Entry(key.question(), 0, 0, verdict);
        }

        /** Returns the verdict on a claim with the same question, unless its bounds call for a trace that is not here. */
        Optional<Verdict> verdictOn(Claim claim) {
            return !(claim instanceof Claim.LeadsTo leads) || (leads.least() == least && leads.limit() == limit)
                    ? Optional.of(verdict)
                    : verdict.underOtherBounds(limit, leads);
        }

        int moves() {
            return verdict.trace() == null ? 0 : verdict.trace().moves().size();
        }
    }

    /** The stored value, newest first. */
    record Entries(List<Entry> entries) {}

    StoredVerdicts(WriteBehind store) {
        this.store = store;
    }

    /** Returns a verdict for each of a task's claims, which is undecided if none is stored. */
    List<Verdict> of(Task task) {
        TaskDynamics dynamics = TaskDynamics.of(task);
        ListMultimap<ByteBuffer, Entry> known =
                Multimaps.index(read(dynamics), entry -> ByteBuffer.wrap(entry.question()));
        if (known.isEmpty()) {
            return Collections.nCopies(task.claims().size(), Verdict.UNDECIDED);
        }
        Function<Claim, VerdictKey> plain = VerdictKey.plain(task, dynamics);
        List<Verdict> verdicts =
                new ArrayList<>(Lists.transform(task.claims(), claim -> find(known, plain.apply(claim), claim)));
        for (int index : toReorder(task, dynamics, open -> verdicts.get(open).equals(Verdict.UNDECIDED))) {
            Claim claim = task.claims().get(index);
            verdicts.set(index, find(known, VerdictKey.reordered(task, dynamics, claim), claim));
        }
        return verdicts;
    }

    private static Verdict find(ListMultimap<ByteBuffer, Entry> known, VerdictKey key, Claim claim) {
        return known.get(ByteBuffer.wrap(key.question())).stream()
                .flatMap(entry -> entry.verdictOn(claim).stream())
                .findFirst()
                .map(key.fromStore())
                .orElse(Verdict.UNDECIDED);
    }

    /** Chooses the claims that get a second key. A module's property is put to all its stations anyway, so local ones come last. */
    private static int[] toReorder(Task task, TaskDynamics dynamics, IntPredicate wanted) {
        return IntStream.range(0, task.claims().size())
                .filter(wanted)
                .boxed()
                .sorted(Comparator.comparing(
                        index -> task.claims().get(index).scope().isLocal()))
                .limit(VerdictKey.mostReordered(dynamics))
                .mapToInt(index -> index)
                .toArray();
    }

    /** Takes a verdict for each of a task's claims, and keeps those that no other run could improve on. */
    void add(Task task, List<Verdict> verdicts) {
        TaskDynamics dynamics = TaskDynamics.of(task);
        List<Entry> entries = new ArrayList<>();
        Function<Claim, VerdictKey> plain = VerdictKey.plain(task, dynamics);
        Streams.forEachPair(task.claims().stream(), verdicts.stream(), (claim, verdict) -> {
            if (isFinal(verdict)) {
                entries.add(Entry.of(plain.apply(claim), claim, verdict));
            }
        });
        for (int index : toReorder(task, dynamics, judged -> isFinal(verdicts.get(judged)))) {
            Claim claim = task.claims().get(index);
            entries.add(Entry.of(VerdictKey.reordered(task, dynamics, claim), claim, verdicts.get(index)));
        }
        store.update(key(dynamics), stored -> Cbor.write(new Entries(followedBy(entries, entriesOf(stored)))));
    }

    private static List<Entry> followedBy(List<Entry> fresh, List<Entry> old) {
        Map<List<Object>, Entry> kept = new LinkedHashMap<>();
        long movesLeft = Witness.MAX_MOVES;
        for (Entry entry : Iterables.concat(fresh, old)) {
            List<Object> asked = List.of(ByteBuffer.wrap(entry.question()), entry.least(), entry.limit());
            if (kept.size() < MOST_ENTRIES && entry.moves() <= movesLeft && kept.putIfAbsent(asked, entry) == null) {
                movesLeft -= entry.moves();
            }
        }
        return List.copyOf(kept.values());
    }

    /** Another run may have more memory for a trace, or fewer rivals for its room. */
    private static boolean isFinal(Verdict verdict) {
        Verdict.Trace trace = verdict.trace();
        return trace == null
                ? verdict.holds()
                : trace.path() == Witness.Path.WHOLE || trace.path() == Witness.Path.TOO_LONG;
    }

    private List<Entry> read(TaskDynamics dynamics) {
        return entriesOf(store.getLatest(key(dynamics)));
    }

    private static List<Entry> entriesOf(Optional<byte[]> stored) {
        return stored.map(bytes -> Cbor.read(bytes, Entries.class).entries()).orElse(List.of());
    }

    private static byte[] key(TaskDynamics dynamics) {
        return Bytes.concat(KIND, dynamics.bytes());
    }
}
