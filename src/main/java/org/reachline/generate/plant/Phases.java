package org.reachline.generate.plant;

/**
 * Counts, roughly, the combinations of marking and clocks that one instance can be in beside its neighbours.
 *
 * @param fresh how many of them a step can have led to, which are those whose clocks are at 0
 */
record Phases(double all, double fresh) {
    /** A timer that is not on a loop runs only just after a hand-over, which also ties down the station before. */
    private static final double TIED_SHARE = 0.4;

    private static final Phases NONE = untimed(0);

    static Phases of(Equipment module, int setting, Library library) {
        Phases cycle = timed(new Timer(setting, 0));
        Phases handling = timed(module.timer(Delay.HANDLING));
        Phases checking = timed(module.timer(Delay.CHECKING));
        boolean recovers = module.has(Option.RECOVERY);
        Phases recovery = recovers ? timed(module.timer(Delay.RECOVERY)) : NONE;
        Phases stuck = module.has(Option.MISTAKE) ? untimed(1) : NONE;
        return switch (module.kind()) {
            case FEEDER, PACKER -> untimed(1).plus(cycle, recovery);
            case CONVEYOR -> untimed(2).plus(cycle, recovery, stuck);
            case BUFFER ->
                untimed(setting + 1).plus(handling.tiedUnless(recovers).times(setting));
            case MACHINE -> untimed(2).plus(handling, cycle, checking, recovery, stuck);
            case TESTER -> untimed(3).plus(cycle, checking, recovery, stuck);
            case GUARDED -> untimed(4).plus(timed(module.timeout()), handling, stuck);
            case AXIS -> handling.plus(recovery);
            case TOOL -> untimed(2).plus(checking, cycle, recovery);
            case CELL -> untimed(2).plus(checking, stuck, clampAndCut(module, setting, library));
            case ROBOT -> untimed(2).plus(handling.tiedUnless(false), cycle.tiedUnless(recovers));
            case FURNACE -> untimed(3).plus(cycle, handling.tiedUnless(recovers));
            case PALLET_GATE -> untimed(2).plus(handling.tiedUnless(recovers));
        };
    }

    private static Phases clampAndCut(Equipment cell, int setting, Library library) {
        Equipment axis = library.part(cell, Kind.AXIS);
        Equipment tool = library.part(cell, Kind.TOOL);
        Phases stroke = of(axis, setting, library);
        Phases cut = of(tool, setting, library);
        Phases inTurn = stroke.tiedUnless(axis.has(Option.RECOVERY)).plus(cut);
        if (!cell.has(Option.GAUGE)) {
            return inTurn;
        }
        // The gauge starts with the spindle, so their clocks agree but for the gauge's windows.
        double overlap = axis.has(Option.RECOVERY) ? cut.all : Math.min(cut.all, 2 * stroke.all);
        double together = overlap
                * (axis.has(Option.RECOVERY) ? 1 + axis.timer(Delay.HANDLING).slack() : 1);
        return inTurn.plus(stroke, new Phases(together, together * cut.fresh / cut.all));
    }

    private static Phases untimed(int places) {
        return new Phases(places, places);
    }

    private static Phases timed(Timer timer) {
        return new Phases(timer.clockValues(), 1);
    }

    private Phases plus(Phases... others) {
        Phases sum = this;
        for (Phases other : others) {
            sum = new Phases(sum.all + other.all, sum.fresh + other.fresh);
        }
        return sum;
    }

    private Phases times(int factor) {
        return new Phases(all * factor, fresh * factor);
    }

    private Phases tiedUnless(boolean onLoop) {
        return onLoop ? this : new Phases(fresh + TIED_SHARE * (all - fresh), fresh);
    }
}
