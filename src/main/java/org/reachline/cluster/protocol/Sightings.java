package org.reachline.cluster.protocol;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Answer;
import org.reachline.check.TaskRun;
import org.reachline.explore.shard.Sighting;

/**
 * What an attempt has met and counted so far, for a job that must give up before the attempt ends.
 *
 * @param count how many it has met; not all of them may be packed
 * @param interim its {@link TaskRun#interim answer so far}, if it has one
 * @param undecidedClaims how many claims that answer leaves undecided
 */
public record Sightings(int count, Packed packed, @Nullable Packed interim, int undecidedClaims) {
    /** Its paths may have so many moves and firings, since the leader holds it and passes it to each job that waits. */
    private static final int MOST_INTERIM_MOVES = 100_000;

    private static final int MOST_PLACES = 1 << 18;

    /** Packs the first few, and exits last. */
    public static Sightings of(List<Sighting> all, Optional<Answer> interim) {
        List<Sighting> kept = new ArrayList<>();
        long places = 0;
        for (Sighting sighting : Sighting.exitsLast(all)) {
            if (places < MOST_PLACES) {
                kept.add(sighting);
                places += 1 + sighting.marking().length;
            }
        }
        return new Sightings(
                all.size(),
                Packed.ofValue(kept),
                interim.map(answer -> Packed.ofValue(LongTraces.within(answer, MOST_INTERIM_MOVES)))
                        .filter(answer -> answer.size() <= SessionMessage.MAX_CARGO_BYTES / 2)
                        .orElse(null),
                undecidedClaimsOf(interim));
    }

    /** Holds all of them and the whole answer, for a local check. */
    public static Sightings holding(List<Sighting> all, Optional<Answer> interim) {
        return new Sightings(
                all.size(),
                Packed.holding(all.toArray(Sighting[]::new)),
                interim.map(Packed::holding).orElse(null),
                undecidedClaimsOf(interim));
    }

    private static int undecidedClaimsOf(Optional<Answer> interim) {
        return interim.map(Answer::openVerdicts).orElse(0);
    }

    /** An attempt that starts again from the beginning has met and judged less than the one before it. */
    public Sightings orMore(Sightings other) {
        Sightings more = other.count > count ? other : this;
        Sightings fuller =
                interim == null || (other.interim != null && other.undecidedClaims <= undecidedClaims) ? other : this;
        return new Sightings(more.count, more.packed, fuller.interim, fuller.undecidedClaims);
    }

    public int size() {
        return packed.size() + (interim == null ? 0 : interim.size());
    }

    public Optional<Answer> unpackInterim() {
        return Optional.ofNullable(interim).map(answer -> answer.unpack(Answer.class));
    }

    public List<Sighting> unpack() {
        return List.of(packed.unpack(Sighting[].class));
    }
}
