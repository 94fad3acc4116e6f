package org.reachline.generate;

import com.google.common.base.CaseFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.reachline.generate.plant.Equipment;
import org.reachline.generate.plant.Kind;
import org.reachline.generate.plant.Library;
import org.reachline.generate.plant.Pace;
import org.reachline.generate.plant.RouteShape;
import org.reachline.generate.plant.Stage;

/** Draws routes of one pace from the library. */
final class RouteDesigner {
    private static final int ROBOT_PORTS = 3;
    /** The furnace lets two parts into its loop, so the loop must hold as many. */
    private static final int SHORTEST_LOOP = 2;

    private final Library library;
    private final Pace pace;
    private final Random random;

    RouteDesigner(Library library, Pace pace, Random random) {
        this.library = library;
        this.pace = pace;
        this.random = random;
    }

    static int fewestStations(RouteShape layout) {
        return layout == RouteShape.CHAIN ? 1 : SHORTEST_LOOP;
    }

    List<Stage> draw(RouteShape layout, int stations) {
        List<Stage> route = new ArrayList<>();
        route.add(gear("feeder", Kind.FEEDER));
        List<Equipment> choices = Draws.shuffled(library.select(pace, Kind::isStation), random);
        for (int index = 0; index < stations; index++) {
            Equipment module = choices.get(index % choices.size());
            String instance = CaseFormat.UPPER_CAMEL.to(CaseFormat.LOWER_UNDERSCORE, module.name()) + (index + 1);
            route.add(new Stage(instance, module.name(), pace.drawCycle(random), 0));
        }
        route.add(gear("packer", Kind.PACKER));
        switch (layout) {
            case CHAIN -> addBuffers(route);
            case ROBOT -> addRobot(route);
            case RING -> route.add(1, gear("gate", Kind.PALLET_GATE).withSetting(Math.ceilDiv(3 * stations, 4)));
            case REENTRANT -> addFurnace(route, stations);
        }
        return route;
    }

    private void addBuffers(List<Stage> route) {
        for (int position = route.size() - 2; position > 1; position--) {
            if (random.nextInt(6) == 0) {
                route.add(position, gear("buffer" + position, Kind.BUFFER).withSetting(random.nextInt(2, 5)));
            }
        }
    }

    private void addRobot(List<Stage> route) {
        List<Integer> handOvers = Draws.shuffled(
                        IntStream.range(1, route.size()).boxed().toList(), random)
                .stream()
                .limit(random.nextInt(2, ROBOT_PORTS + 1))
                .sorted()
                .toList();
        Stage robot = gear("robot", Kind.ROBOT);
        for (int visit = handOvers.size(); visit >= 1; visit--) {
            route.add(handOvers.get(visit - 1), robot.withVisit(visit));
        }
    }

    private void addFurnace(List<Stage> route, int stations) {
        int first = 1 + random.nextInt(stations - SHORTEST_LOOP + 1);
        Stage furnace = gear("furnace", Kind.FURNACE);
        route.add(first + SHORTEST_LOOP, furnace.withVisit(2));
        route.add(first, furnace.withVisit(1));
    }

    private Stage gear(String instance, Kind kind) {
        return new Stage(instance, library.select(pace, kind::equals).getFirst().name(), pace.drawCycle(random), 0);
    }
}
