package org.reachline.generate;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.reachline.generate.plant.Equipment;
import org.reachline.generate.plant.Kind;
import org.reachline.generate.plant.Library;
import org.reachline.generate.plant.Line;
import org.reachline.generate.plant.LineClass;
import org.reachline.generate.plant.Mode;
import org.reachline.generate.plant.Option;
import org.reachline.generate.plant.Pace;
import org.reachline.generate.plant.RouteShape;
import org.reachline.generate.plant.Stage;
import org.reachline.generate.text.ModelFiles;
import org.reachline.language.ModelReader;
import org.reachline.task.Outcome;
import org.reachline.testing.PlainExplorer;

final class GrowthModelTest {
    @ParameterizedTest
    @CsvSource({
        "SHORT, CHAIN, 1",
        "SHORT, CHAIN, 5",
        "SHORT, ROBOT, 2",
        "SHORT, RING, 3",
        "SHORT, REENTRANT, 2",
        "UNTIMED, CHAIN, 3",
        "UNTIMED, ROBOT, 1",
        "UNTIMED, RING, 2",
        "UNTIMED, REENTRANT, 1",
        "WINDOWS, CHAIN, 2",
        "LONG, CHAIN, 1"
    })
    void aLineIsSoundEntersEveryModeAndHasAboutTheRequestedSize(
            Pace pace, RouteShape layout, int modes, @TempDir Path folder) throws IOException {
        Generator.line(new LineBrief("Line", pace, layout, modes), 10_000, 1, folder);

        Outcome outcome = PlainExplorer.explore(ModelReader.read(folder.resolve(ModelFiles.MAIN)));

        assertThat(outcome.witnesses()).isEmpty();
        assertThat(outcome.shares())
                .hasSize(modes)
                .allMatch(share -> share.states().signum() > 0);
        assertThat(outcome.shares().stream()
                        .mapToLong(share -> share.states().longValueExact())
                        .sum())
                .isBetween(3_000L, 30_000L);
    }

    @ParameterizedTest
    @EnumSource(
            value = Kind.class,
            names = {"CONVEYOR", "MACHINE", "TESTER", "CELL", "GUARDED", "FURNACE"})
    void aLineDeadlocksExactlyWhenAModuleHasTheMistake(Kind kind, @TempDir Path folder) throws IOException {
        Random random = Draws.seeded(1);
        Library library = LibraryDesigner.design(random);
        Equipment plain = library.select(Pace.UNTIMED, kind::equals).getFirst();
        List<Stage> route = new RouteDesigner(library, Pace.UNTIMED, random).draw(RouteShape.REENTRANT, 2);
        if (kind.isStation()) {
            route.add(1, new Stage("subject", plain.name(), 0, 0));
        }
        Line line = new Line("Line", LineClass.SHARED, Pace.UNTIMED, route, List.of(new Mode.Normal("Line")));

        Equipment inverse =
                plain.toggle(Option.SHORTCUT).toggle(Option.RECOVERY).toggle(Option.GAUGE);
        for (Equipment module : List.of(plain, inverse, plain.toggle(Option.MISTAKE))) {
            ModelFiles.ofLine(line, library.with(module)).writeTo(folder);
            Outcome outcome = PlainExplorer.explore(ModelReader.read(folder.resolve(ModelFiles.MAIN)));
            assertThat(outcome.witnesses()).as("%s", module).hasSize(module.has(Option.MISTAKE) ? 1 : 0);
        }
    }
}
