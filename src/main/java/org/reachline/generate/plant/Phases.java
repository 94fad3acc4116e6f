package org.reachline.generate.plant;

/** Counts, roughly, the combinations of marking and clocks that one instance can be in on its own. */
final class Phases {
    private Phases() {}

    static double of(Equipment module, int setting, Library library) {
        double cycle = setting + 1;
        double handling = module.timer(Delay.HANDLING).clockValues();
        double checking = module.timer(Delay.CHECKING).clockValues();
        double recovery =
                module.has(Option.RECOVERY) ? module.timer(Delay.RECOVERY).clockValues() : 0;
        double stuck = module.has(Option.MISTAKE) ? 1 : 0;
        return switch (module.kind()) {
            case FEEDER, PACKER -> 1 + cycle + recovery;
            case CONVEYOR -> 2 + cycle + recovery + stuck;
            case BUFFER -> setting + 1 + setting * handling;
            case MACHINE -> 2 + handling + cycle + checking + recovery + stuck;
            case TESTER -> 3 + cycle + checking + recovery + stuck;
            case GUARDED -> 4 + module.timeout().clockValues() + handling + stuck;
            case AXIS -> handling + recovery;
            case TOOL -> 2 + checking + cycle + recovery;
            case CELL -> 2 + checking + stuck + clampAndCut(module, setting, library);
            case ROBOT -> 2 + handling + cycle;
            case FURNACE -> 3 + handling + cycle;
            case PALLET_GATE -> 2 + handling;
        };
    }

    private static double clampAndCut(Equipment cell, int setting, Library library) {
        double stroke = of(library.part(cell, Kind.AXIS), setting, library);
        double cut = of(library.part(cell, Kind.TOOL), setting, library);
        if (!cell.has(Option.GAUGE)) {
            return stroke + cut;
        }
        // The gauge starts with the spindle, so their clocks agree and only the order of their steps varies.
        return stroke + cut + 2 * Math.min(stroke, cut) + 2;
    }
}
