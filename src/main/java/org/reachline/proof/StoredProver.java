package org.reachline.proof;

import com.google.common.base.Suppliers;
import com.google.common.hash.Hashing;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.reachline.model.language.text.RequiredEvent;
import org.reachline.platform.failure.OptionalWork;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.store.Store;
import org.reachline.proof.bottom.FlatLine;
import org.reachline.proof.bottom.FlatMode;
import org.reachline.proof.bottom.ReachClaim;
import org.reachline.proof.bottom.ReachProver;

/**
 * Keeps the answers of a {@link ReachProver} in the store, and starts that only for a question that is new. The key is the {@link FlatLine}, which has
 * no names and no times. So most revisions of a line find all their answers. Use once, on one thread.
 */
final class StoredProver {
    /** Raise the version when a prover may give another answer for the same line. */
    private static final String KIND = "bottom components 2\n";

    private final FlatLine line;
    private final Store store;
    private final byte[] key;
    private final Supplier<ReachProver> prover;
    private final Answers answers;
    private final Map<List<?>, Boolean> asked = new HashMap<>();
    private boolean hasNews;

    /**
     * The first two are by mode.
     *
     * @param claims by the digest of a claim and its mode, whether it is proved
     */
    record Answers(List<List<FlatMode.Handshake>> kept, List<BitSet> bounded, Map<String, Boolean> claims) {}

    StoredProver(FlatLine line, Store store, Supplier<ReachProver> newProver) {
        this.line = line;
        this.store = store;
        key = CoverKeys.of(KIND, line);
        prover = Suppliers.memoize(newProver::get);
        Optional<Answers> stored = OptionalWork.attempt(
                "a stored proof", () -> store.get(key).map(bytes -> Cbor.read(bytes, Answers.class)));
        hasNews = stored.isEmpty();
        answers = stored.map(own -> new Answers(own.kept, own.bounded, new TreeMap<>(own.claims)))
                .orElseGet(() -> new Answers(
                        modes().mapToObj(prover.get()::kept).toList(),
                        modes().mapToObj(prover.get()::bounded).toList(),
                        new TreeMap<>()));
    }

    private IntStream modes() {
        return IntStream.range(0, line.modes().size());
    }

    /** Whether an event is proved never to be lost. */
    boolean keeps(RequiredEvent event) {
        return answers.kept.get(line.modeOf().get(event.configuration())).contains(FlatMode.Handshake.of(event));
    }

    /** Returns the line's places that are proved to be bounded in one of its modes. */
    BitSet bounded(int lineMode) {
        return answers.bounded.get(line.modeOf().get(lineMode));
    }

    boolean proves(int lineMode, ReachClaim claim) {
        int mode = line.modeOf().get(lineMode);
        return asked.computeIfAbsent(
                List.of(mode, claim),
                question -> answers.claims.computeIfAbsent(
                        Hashing.sha256().hashBytes(CoverKeys.of(KIND, question)).toString(), _ -> {
                            hasNews = true;
                            return prover.get().proves(mode, claim);
                        }));
    }

    void save() {
        if (hasNews) {
            store.put(key, Cbor.write(answers));
        }
    }
}
