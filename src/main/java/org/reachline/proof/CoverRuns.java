package org.reachline.proof;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.reachline.decide.Resources;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.platform.failure.OptionalWork;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.store.Store;
import org.reachline.proof.cover.CoverNet;
import org.reachline.proof.cover.CoverQuery;
import org.reachline.proof.cover.CoverSearch;
import org.reachline.proof.cover.InterfaceQuery;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers queries on covers, each once for a model while its answer is {@link KeptWork kept}, and from the store if an earlier check has. A search that meets its budget leaves
 * no answer in the store. Thread-safe.
 */
final class CoverRuns {
    private static final Logger LOG = LoggerFactory.getLogger(CoverRuns.class);

    /** A search that ends within this much work is quicker than a look into the store. */
    static final long TRIFLING_WORK = 30_000;

    /** It has each run by the digest of its key, since the covers would fill the memory. */
    final KeptWork kept;

    private final Resources resources;
    private final long triflingWork;

    private final LargeShapes largeShapes;
    private volatile boolean guessesSizes = true;

    /** @param fromStore whether an earlier check has found it */
    record Solved<A>(A answer, boolean fromStore) {}

    /** @param overflows whether a counter has run away. No budget helps then, but a cover with more stations may hold it back. */
    record Outcome<A>(Optional<Solved<A>> solved, boolean overflows) {}

    private static final class Run {
        final ReentrantLock lock = new ReentrantLock();

        @Nullable
        Solved<?> solved;
        /** The largest budget that has been too small. */
        long spentInVain;

        boolean overflows;
    }

    /** @param triflingWork the budget of a first try, which looks for no swaps. With none, small covers are sorted as large ones are. */
    CoverRuns(Resources resources, long triflingWork) {
        this.resources = resources;
        kept = new KeptWork(resources.memory());
        this.triflingWork = triflingWork;
        largeShapes = new LargeShapes(resources.store());
    }

    /** Has each search made from now on, however others of its shape have fared. */
    void stopGuessingSizes() {
        guessesSizes = false;
    }

    /** Returns nothing if the budget or the memory is too small. */
    <A> Optional<Solved<A>> solve(CoverNet net, CoverQuery<A> query, long mostWork) {
        return attempt(net, query, mostWork).solved();
    }

    <A> Outcome<A> attempt(CoverNet net, CoverQuery<A> query, long mostWork) {
        byte[] key = CoverKeys.of(net, query);
        HashCode digest = Hashing.sha256().hashBytes(key);
        Run run = kept.get(digest, Run::new, _ -> List.of());
        run.lock.lock();
        try {
            if (run.solved == null && !run.overflows && mostWork > run.spentInVain) {
                solveAnew(key, net, query, mostWork, run);
                if (run.solved != null) {
                    kept.put(digest, run, run.solved.answer());
                }
            }
            return new Outcome<>(
                    Optional.ofNullable(run.solved)
                            .map(known -> new Solved<>(query.answerType().cast(known.answer()), known.fromStore())),
                    run.overflows);
        } finally {
            run.lock.unlock();
        }
    }

    /** An interface is always stored, so that a result can tell which stations are unchanged. */
    private <A> void solveAnew(byte[] key, CoverNet net, CoverQuery<A> query, long mostWork, Run run) {
        boolean isInterface = query instanceof InterfaceQuery;
        if (!isInterface
                && run.spentInVain < triflingWork
                && (search(net, query, triflingWork, run).isPresent() || run.overflows)) {
            return;
        }
        Store store = resources.store();

        Optional<A> stored = OptionalWork.attempt(
                "a stored proof", () -> store.get(key).map(bytes -> Cbor.read(bytes, query.answerType())));
        if (stored.isPresent()) {
            run.solved = new Solved<>(stored.orElseThrow(), true);
        } else if (!guessesSizes || isInterface || !largeShapes.has(net, query, mostWork)) {
            search(net, query, mostWork, run).ifPresent(whole -> store.put(key, Cbor.write(whole)));
        }
    }

    private <A> Optional<A> search(CoverNet net, CoverQuery<A> query, long mostWork, Run run) {
        Optional<A> answer = explore(net, mostWork, search -> {
            try {
                return Optional.of(query.answer(search));
            } catch (NoVerdictException limit) {
                run.overflows = limit.reason() == NoVerdictException.Reason.TOKEN_OVERFLOW;
                throw limit;
            } finally {
                if (search.work() > mostWork && mostWork > triflingWork) {
                    largeShapes.add(net, query, mostWork, search.hasFewZones());
                }
            }
        });
        run.solved = answer.map(own -> new Solved<>(own, false)).orElse(null);
        run.spentInVain = mostWork;
        return answer;
    }

    /** Does some work with a new search, and keeps nothing. Returns nothing if the budget or the memory is too small. */
    <T> Optional<T> explore(CoverNet net, long mostWork, Function<CoverSearch, Optional<T>> work) {
        try (MemoryAccount memory = resources.memory().newAccount()) {
            CoverSearch search = new CoverSearch(net, memory, mostWork);
            Optional<T> found;
            try {
                found = work.apply(search);
            } finally {
                Errand.current().ifPresent(errand -> errand.spend(search.work()));
            }
            LOG.debug(
                    "{}: {} swaps, {} markings, {} moves, {} bytes",
                    found.isPresent() ? "found" : "nothing",
                    search.swaps(),
                    search.markings(),
                    search.work(),
                    memory.heldBytes());
            return found;
        } catch (NoVerdictException tooLarge) {
            LOG.debug("no answer: {}", tooLarge.getMessage());
            return Optional.empty();
        }
    }
}
