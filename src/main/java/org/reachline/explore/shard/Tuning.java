package org.reachline.explore.shard;

/**
 * What makes a group fast on one kind of {@link Shards}. It affects the order and the place of the work, and never a result.
 *
 * @param needsRounds whether the order of expansion matters so much that owners without {@link Stretches} should keep in step
 * @param canLeaveRounds whether the shards know {@link ShardMap#functionForFreeOwners}. Their only other function is then the empty one.
 * @param gainsByScouts whether owners that run freely and lack work should {@link Shards#sow} far states
 * @param cheapSeeds whether such states cause so little repeated work that a group may scout while it is still half busy
 * @param outrunsPaths whether a large group often takes no longer than the search for paths, which should then have a core beside it
 * @param sharesTables whether one owner can {@link ShardExchange#useThreads use several threads}
 */
public record Tuning(
        boolean needsRounds,
        boolean canLeaveRounds,
        boolean gainsByScouts,
        boolean cheapSeeds,
        boolean outrunsPaths,
        boolean sharesTables) {
    /** For states that are held one by one, and cost the same in any order. */
    public static final Tuning PLAIN = new Tuning(false, false, false, false, false, false);

    /** For a set of clock values at each marking, which must be expanded again whenever it grows. */
    public static final Tuning SETS = new Tuning(true, true, true, false, false, true);

    /** For unions of zones. A single state would only give a further zone to each marking after it. */
    public static final Tuning ZONES = new Tuning(true, false, false, false, false, true);

    /** For words of clock values, each of which is expanded once. */
    public static final Tuning WORDS = new Tuning(false, false, true, true, true, false);
}
