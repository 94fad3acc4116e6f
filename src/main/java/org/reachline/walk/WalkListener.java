package org.reachline.walk;

/**
 * Sees the moves of one walk after another, on the walker's thread. A walk begins in the initial state, unless its
 * {@link WalkStart} leaves moves unwatched. The state and the
 * arrays that it is shown are reused, and it must not change them.
 */
public interface WalkListener {
    /** A new walk begins. {@link #arrived} follows. */
    default void began(WalkState initial) {}

    /** The walk is in a state: the initial one, or the target of the move just shown. */
    default void arrived(WalkState state) {}

    /** The walk is about to wait, and then to fire the first {@code count} transitions. They are in no special order. */
    default void firing(WalkState before, long wait, int[] transitions, int count) {}

    /** The walk is about to wait, and then to take the model's switch of this index. */
    default void switching(WalkState before, long wait, int switchIndex) {}

    /** No edge leads on from the state at which the walk has just arrived. */
    default void stuck(WalkState state) {}

    /** The walk is over. */
    default void ended(WalkState last) {}

    /** Whether the walk, which is about to end, should first switch to and fro without letting time pass. */
    default boolean wantsToShuttle() {
        return false;
    }

    /** Such a trip begins, and may well lead back to this state. */
    default void shuttling(WalkState state) {}

    /** Whether the present walk should go on. It is asked before each move that is drawn. */
    default boolean wantsMore() {
        return true;
    }
}
