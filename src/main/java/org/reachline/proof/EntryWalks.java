package org.reachline.proof;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.reachline.model.Model;
import org.reachline.model.Move;
import org.reachline.model.Switch;
import org.reachline.walk.WalkListener;
import org.reachline.walk.WalkNets;
import org.reachline.walk.WalkState;
import org.reachline.walk.WalkTour;

/** Finds by random walks how the line comes to be started in a mode's declared state. One thread uses it at a time. */
final class EntryWalks implements WalkListener {
    private static final int MOVES_AT_ONCE = 20_000;
    private static final int MOST_MOVES = 1_000_000;

    private final Model model;
    private final WalkTour tour;
    private final Map<Integer, List<Move>> paths = new HashMap<>();
    private long spent;

    EntryWalks(WalkNets nets, Model model) {
        this.model = model;
        tour = new WalkTour(nets, 0, this);
        paths.put(model.initial(), List.of());
    }

    /** Returns moves from the initial state, if a walk finds any. */
    Optional<List<Move>> pathTo(int mode) {
        for (; !paths.containsKey(mode) && spent < MOST_MOVES; spent += MOVES_AT_ONCE) {
            tour.run(MOVES_AT_ONCE);
        }
        return Optional.ofNullable(paths.get(mode));
    }

    @Override
    public void switching(WalkState before, long wait, int switchIndex) {
        Switch change = model.switches().get(switchIndex);
        if (change.kept().isEmpty() && !paths.containsKey(change.target())) {
            List<Move> moves = new ArrayList<>(before.moves());
            moves.add(new Move.Reconfigure(wait, switchIndex));
            paths.put(change.target(), moves);
        }
    }
}
