package org.reachline.decide;

/** One way to answer questions without counting states. It keeps nothing between calls, and may be called by many threads at once. */
public interface Decider {
    /**
     * Posts what it can decide of the board's open questions, each as soon as it is known, and returns when its own budgets are spent.
     * It may be called again on the same board, after other deciders.
     *
     * <p>Each loop that can run long calls {@link Interruption#poll}, which throws {@link java.util.concurrent.CancellationException}
     * once the work is no longer wanted. That exception and {@link org.reachline.platform.failure.NoVerdictException} may simply
     * escape: what was posted stays. Any other counts as a defect.
     */
    void decide(Board board, Resources resources);
}
