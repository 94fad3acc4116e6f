package org.reachline.walk;

import java.util.Optional;
import java.util.function.Function;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.semantics.interpreter.SearchBudget;

/** Keeps one kind of search beside the walks to a small share of their work. It counts work, so runs repeat. Not thread-safe. */
final class ProbeCredit {
    /** So much work of a {@link SearchBudget} takes about as long as a move. */
    static final long WORK_OF_A_MOVE = 32;

    /** What each move earns. */
    private static final long WORK_EARNED = 1;

    private static final long FIRST_WORK = 50_000;

    private final long workOfASearch;
    private final WalkAim aim;
    private long spent;

    ProbeCredit(long workOfASearch, WalkAim aim) {
        this.aim = aim;
        this.workOfASearch = workOfASearch;
    }

    /** Whether a search may start, once the walks have made so many moves in all. */
    boolean allows(long moves) {
        return aim.isSet() ? aim.maySearch() : spent < FIRST_WORK + WORK_EARNED * moves;
    }

    void spend(long work) {
        if (aim.isSet()) {
            aim.spend(work);
        } else {
            spent += work;
        }
    }

    /** Runs a search and pays for it. Returns nothing if the search cannot settle its question within its budget. */
    <T> Optional<T> search(Function<SearchBudget, T> search) {
        SearchBudget budget = new SearchBudget(workOfASearch);
        try {
            return Optional.of(search.apply(budget));
        } catch (NoVerdictException unsettled) {
            budget.renew(0);
            return Optional.empty();
        } finally {
            spend(workOfASearch - budget.workLeft());
        }
    }
}
