package org.reachline.check.plan;

import java.util.List;
import org.reachline.model.canonical.TaskBytes;
import org.reachline.model.canonical.TaskQuestions;
import org.reachline.model.task.CheckOptions;

/** A task whose claims can be asked for apart. It has a name for each of them, or none. */
record SplitTask(TaskBytes bytes, CheckOptions options, List<String> claimNames, TaskQuestions questions) {
    static SplitTask of(byte[] task, CheckOptions options, List<String> claimNames) {
        TaskBytes bytes = TaskBytes.of(task);
        return new SplitTask(bytes, options, claimNames, TaskQuestions.of(bytes, options));
    }

    RunRequest asking(List<Integer> indexes, boolean patient) {
        List<String> names = claimNames.isEmpty()
                ? claimNames
                : indexes.stream().map(claimNames::get).toList();
        return new RunRequest(bytes.asking(indexes), options, names, questions.asking(indexes), patient);
    }
}
