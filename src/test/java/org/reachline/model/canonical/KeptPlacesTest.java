package org.reachline.model.canonical;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.reachline.model.Switch;
import org.reachline.model.task.Task;
import org.reachline.testing.Allocations;
import org.reachline.testing.Models;

/** The heap that it takes to have many modes which all switch to each other with {@code keep all}. No memory is charged for it. */
class KeptPlacesTest {
    private static final int INSTANCES = 20;

    @Test
    void aDecodedTaskHoldsEqualKeptPlacesOnce() {
        Set<Switch.KeptPlace> objects = Sets.newIdentityHashSet();

        CanonicalTask.decode(CanonicalTask.of(modes(10)).bytes())
                .model()
                .switches()
                .forEach(change -> objects.addAll(change.kept()));

        assertThat(objects).isNotEmpty().doesNotHaveDuplicates();
    }

    @Test
    void allWhoDecodeATaskShareOneCopy() {
        byte[] bytes = CanonicalTask.of(modes(3)).bytes();

        assertThat(CanonicalTask.decode(bytes)).isSameAs(CanonicalTask.decode(bytes.clone()));
    }

    @Test
    void switchesThatKeepTheSamePlacesShareThem() {
        Task task = modes(3);

        assertThat(List.of(task, CanonicalTask.decode(CanonicalTask.of(task).bytes())))
                .allSatisfy(
                        each -> assertThat(each.model().switches().getFirst().kept())
                                .isSameAs(each.model().switches().getLast().kept()));
    }

    @Test
    void theCanonicalFormHasNoVertexForEachKeptPlace() {
        // With such vertices it is 2,800 bytes.
        assertAllocatesForEachKeptPlaceLessThan(1_400);
    }

    @Test
    void theCanonicalFormTakesLittleMoreHeapThanTheTask() {
        assertAllocatesForEachKeptPlaceLessThan(100);
    }

    private static void assertAllocatesForEachKeptPlaceLessThan(int bytesEach) {
        Task task = modes(20);
        long kept = task.model().switches().stream()
                .mapToLong(change -> change.kept().size())
                .sum();
        byte[] bytes = CanonicalTask.of(task).bytes();
        assertThat(bytes).isEqualTo(CanonicalTask.of(task).bytes());

        assertThat(Allocations.of(
                        () -> assertThat(CanonicalTask.of(task).bytes()).isEqualTo(bytes)))
                .as("bytes allocated")
                .isLessThan(bytesEach * kept);
    }

    @Test
    void manyModesKeepTheirFormInAnyOrder() {
        byte[] bytes = CanonicalTask.of(modes(20)).bytes();

        assertThat(CanonicalTask.of(CanonicalTask.decode(bytes)).bytes()).isEqualTo(bytes);
    }

    private static Task modes(int count) {
        StringBuilder text = new StringBuilder("module M { place a = 1, b  transition go : a -> b }  initial C0\n");
        text.append(IntStream.range(0, INSTANCES)
                .mapToObj("instance m%d : M "::formatted)
                .collect(Collectors.joining("", "configuration C0 { ", "}\n")));
        for (int mode = 1; mode < count; mode++) {
            text.append("configuration C%d extends C0 {}\n".formatted(mode));
            for (int other = 0; other < mode; other++) {
                text.append("switch up%1$d_%2$d : C%2$d -> C%1$d keep all\n".formatted(mode, other));
                text.append("switch down%1$d_%2$d : C%1$d -> C%2$d keep all\n".formatted(mode, other));
            }
        }
        return Task.of(Models.parse(text.toString()));
    }
}
