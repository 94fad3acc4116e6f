package org.reachline.generate.text;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.reachline.generate.plant.Equipment;
import org.reachline.generate.plant.Kind;
import org.reachline.generate.plant.Library;
import org.reachline.generate.plant.Pace;
import org.reachline.generate.plant.Stage;

/** The declarations of the configuration that runs one route. */
record RouteText(List<String> instances, List<String> connections, List<String> invariants) {
    static RouteText of(List<Stage> route, Library library) {
        RouteText wiring = new RouteText(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        for (int position = 0; position < route.size(); position++) {
            Stage stage = route.get(position);
            Equipment module = library.get(stage.module());
            if (stage.visit() <= 1) {
                wiring.declare(stage, module);
            }
            if (position > 0) {
                wiring.connect(route.get(position - 1), "ready", stage, "offered");
                wiring.connect(stage, "take", route.get(position - 1), "taken");
            }
            if (module.kind() == Kind.PALLET_GATE) {
                wiring.connect(route.getLast(), "take", stage, "returned");
            } else if (module.kind() == Kind.ROBOT) {
                wiring.reserve(stage, route.get(position + 1), library);
            }
        }
        return wiring;
    }

    /** Returns the path of the place that is marked while a station holds no part. */
    static String emptyPlace(Stage station, Library library) {
        return station.instance() + (library.get(station.module()).kind().isComposite() ? ".ctl.empty" : ".empty");
    }

    Stream<String> all() {
        return Stream.of(instances, connections, invariants).flatMap(List::stream);
    }

    private void declare(Stage stage, Equipment module) {
        boolean takesArgument = module.pace() != Pace.UNTIMED || module.kind().countsParts();
        String argument = takesArgument ? "(" + stage.setting() + ")" : "";
        instances.add("instance " + stage.instance() + " : " + module.name() + argument);
    }

    private void connect(Stage source, String output, Stage target, String input) {
        connections.add("connect " + port(source, output) + " -> " + port(target, input));
    }

    private void reserve(Stage robot, Stage destination, Library library) {
        connect(destination, "vacant", robot, "clear");
        invariants.add("invariant no_collision" + robot.visit() + " : not " + port(robot, "carrying") + " or "
                + emptyPlace(destination, library));
    }

    private static String port(Stage stage, String name) {
        return stage.instance() + "." + name + (stage.visit() == 0 ? "" : String.valueOf(stage.visit()));
    }
}
