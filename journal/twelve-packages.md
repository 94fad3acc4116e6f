# Twelve packages, and one name for each class

## The problem

The source had 33 top-level packages on 15 levels. Sixty class names occurred twice or more, and many were metaphors (`Desk`, `Kinship`), so neither a
search by name nor a stack trace said where one was.

## What was done

A throwaway script moved and renamed the classes, in two commits that change nothing else (e0ab3a3e, a2030551). It resolved each simple name by the file's imports
and package, and left strings alone. The compiler's errors then said which members had to become public.

| Old | New |
|---|---|
| `concurrent`, `transport`, `store` | below `platform` |
| `task`, `language`, `canonical`, `ordering` | below `model`; the memory classes of `task` are `platform.memory` |
| `semantics`; `interpreter`, `space`, `warning` | `semantics.step`; below `semantics` |
| `clocks`, `symbolic`, `markings`, `encoding`, `graph` | below `states` |
| `shard`, `shard.packed`, `shard.spill`, `witness` | `explore.shard`, `explore.untimed`, `explore.disk`, `explore.witness` |
| `shard.timed` | `explore.forward`, `explore.backward`, `explore.tables` |
| `report`, `export` | below `check` |
| `schedule`, `check.local`, `web` | `cluster.policy`, `cluster.local`, `cluster.web` |
| `generate`, `bench`, `warmup` | below `tools` |

## Where it differs from the proposal

- **`explore.tables` is new.** Two packages, forward and backward, would form a cycle: the forward shards make the backward sets, and those read the forward search's
  table of markings and use its batches. The ten shared classes became a third package. The price is that most of their members are public.
- **`platform.failure` is new.** The memory classes throw `NoVerdictException`, which carried witnesses, and so knew of models. A separate exception for memory
  would have needed a second `catch` wherever a lack of memory is handled. Instead the witnesses moved to a subclass, `FailureWithWitnesses`, which touched seven files.
- `SpeedUp` and `Estimate` describe a task, not a policy, and moved to `model.task`. `StatusReport` moved to `cli.output`, its only user.

## Stored formats

Jackson named the subtypes of sealed types by their simple class names. None of those that are stored was renamed, so nothing changed on disk. Those that are stored, or
that a client reads, now carry their names in `@JsonTypeName`. Messages between nodes still go by class name, since the leader takes no node of another build.

## Renamed classes

| Old name, in its new package | New name |
|---|---|
| `cluster.leader.Desk` | `ClientRequestHandler` |
| `catalog.Reception` | `CatalogRequestHandler` |
| `catalog.Keeper` | `ReplicaSupervisor` |
| `catalog.Custody` | `LocalCopyManager` |
| `cluster.schedule.Suspicion` | `CrashAttribution` |
| `cluster.schedule.Parking` | `WaitingJobs` |
| `check.job.Agenda` | `TaskPlan` |
| `check.job.Doubt` | `UndecidedProperty` |
| `check.Against` | `RevisionComparison` |
| `compose.Contest` | `VariableOrderRace` |
| `compose.layout.Kinship` | `KeptInstanceGroups` |
| `compose.Passage` | `SymbolicSwitch` |
| `explore.coordinator.Handle` | `SearchControl` |
| `explore.coordinator.Ledger` | `SearchTotals` |
| `explore.shard.Portions` | `WorkLimits` |
| `states.symbolic.Action` | `ClockAction` |
| `semantics.space.Action` | `ComponentAction` |
| `explore.shard.Admission` | `RoundAdmission` |
| `cluster.policy.Admission` | `TaskAdmission` |
| `cluster.jobs.Admission` | `JobAdmission` |
| `compose.Attempt` | `CompositionAttempt` |
| `explore.forward.BitSampler` | `MarkingBitSampler` |
| `explore.untimed.BitSampler` | `StateBitSampler` |
| `check.export.Block` | `GraphBlock` |
| `model.language.text.Block` | `MemberBlock` |
| `compose.Census` | `ConfigurationCounter` |
| `states.symbolic.marking.Component` | `PlaceComponent` |
| `cli.option.Connection` | `ConnectionOption` |
| `tools.generate.line.Connection` | `PortConnection` |
| `compose.relation.Dynamics` | `ConfigurationRelations` |
| `check.plan.Dynamics` | `TaskDynamics` |
| `model.ordering.Edge` | `Hyperedge` |
| `explore.group.Environment` | `SearchEnvironment` |
| `cluster.protocol.Environment` | `ClusterEnvironment` |
| `cluster.web.Exchange` | `MemberCall` |
| `explore.worker.Exchange` | `BatchExchange` |
| `cli.exit.Failures` | `CommandFailures` |
| `states.symbolic.marking.Field` | `MarkingField` |
| `states.encoding.field.Field` | `TokenField` |
| `states.encoding.hint.Footprint` | `StepFootprint` |
| `cluster.jobs.Footprint` | `CatalogFootprint` |
| `states.encoding.kernel.Frame` | `StatePrefix` |
| `platform.transport.Frame` | `LinkFrame` |
| `cluster.protocol.Frame` | `SessionFrame` |
| `compose.diagram.Frontier` | `FollowUpChoice` |
| `explore.tables.Frontier` | `MarkingFrontier` |
| `explore.forward.Handover` | `MarkingHandover` |
| `states.encoding.part.Handover` | `KeptPartTransfer` |
| `explore.node.Host` | `ActorHost` |
| `cluster.schedule.Host` | `WorkerHost` |
| `states.symbolic.Images` | `MoveImages` |
| `compose.diagram.Images` | `RelationImages` |
| `tools.generate.line.Instance` | `Equipment` |
| `cluster.schedule.Job` | `ScheduledJob` |
| `states.symbolic.Layout` | `ClockLayout` |
| `cluster.process.Layout` | `LocalClusterLayout` |
| `states.symbolic.Layouts` | `ClockLayouts` |
| `compose.layout.Layouts` | `TaskLayouts` |
| `cli.option.Limits` | `ResourceLimits` |
| `explore.group.Limits` | `SearchLimits` |
| `states.symbolic.marking.LocalNet` | `ComponentTransitions` |
| `cli.option.Members` | `MemberAddresses` |
| `states.clocks.Members` | `SetMembers` |
| `explore.message.Message` | `SearchMessage` |
| `cluster.protocol.Message` | `SessionMessage` |
| `compose.Mode` | `SymbolicConfiguration` |
| `tools.generate.line.Mode` | `LineMode` |
| `semantics.step.Net` | `IndexedNet` |
| `semantics.interpreter.Net` | `InterpretedNet` |
| `compose.Novelty` | `StateNovelty` |
| `explore.witness.Novelty` | `MarkingNovelty` |
| `cluster.jobs.Numbering` | `LeadNumbering` |
| `model.canonical.Numbering` | `CanonicalNumbering` |
| `explore.message.Order` | `WaveOrder` |
| `cluster.protocol.Order` | `LeaderOrder` |
| `explore.tables.Outbox` | `SetOutbox` |
| `explore.untimed.Outbox` | `StateOutbox` |
| `explore.worker.Owner` | `ShardOwner` |
| `cluster.schedule.Owner` | `JobOwner` |
| `explore.forward.Ownership` | `OwnedShards` |
| `compose.PathSearch` | `BestFirstSearch` |
| `cluster.web.Patience` | `ClientPatience` |
| `explore.message.Patience` | `ReaderPatience` |
| `cluster.leader.Patience` | `SilenceAllowance` |
| `states.symbolic.Preimages` | `MovePreimages` |
| `compose.Preimages` | `EdgePreimages` |
| `explore.coordinator.Recovery` | `CheckpointChooser` |
| `catalog.raft.Replay` | `LogReplay` |
| `catalog.protocol.Request` | `CatalogRequest` |
| `cluster.node.Request` | `ClientRequest` |
| `explore.coordinator.Roster` | `WorkerRoster` |
| `compose.Rounds` | `ForwardRounds` |
| `explore.worker.Rounds` | `RoundKeeper` |
| `compose.diagram.Scope` | `SaturationScope` |
| `compose.diagram.Scopes` | `SaturationScopes` |
| `model.language.text.Scope` | `InstanceScope` |
| `explore.message.Seat` | `SearchParty` |
| `cluster.schedule.Seat` | `AttemptSeat` |
| `explore.group.Session` | `SearchSession` |
| `cluster.leader.Session` | `WorkerSession` |
| `cluster.leader.Sessions` | `WorkerSessions` |
| `states.symbolic.Shape` | `TimingShape` |
| `states.symbolic.Shapes` | `TimingShapes` |
| `explore.untimed.table.Shape` | `StateWidths` |
| `catalog.protocol.Standing` | `MemberStanding` |
| `check.plan.Standing` | `RaceStanding` |
| `explore.message.Status` | `WaveReport` |
| `states.symbolic.Steps` | `StepLists` |
| `compose.relation.Steps` | `StepRelations` |
| `semantics.step.Successors` | `SuccessorLister` |
| `compose.diagram.Successors` | `VectorSuccessors` |
| `semantics.space.Survey` | `SpaceOutcome` |
| `catalog.raft.Tuning` | `MemberTuning` |
| `compose.Tuning` | `CompositionTuning` |
| `explore.disk.Turn` | `SliceTurn` |
| `cluster.policy.Turn` | `TaskTurn` |
| `semantics.step.Waits` | `WaitRange` |
| `semantics.interpreter.Waits` | `WaitChoice` |
| `compose.relation.Wiring` | `LevelWiring` |
| `tools.generate.family.Wiring` | `CommonWiring` |
| `compose.WitnessSearch` | `ComposedWitnessSearch` |
| `states.symbolic.marking.Words` | `PackedWords` |
| `check.report.Words` | `Wording` |
| `explore.worker.Worker` | `SearchWorker` |
| `cluster.worker.Worker` | `NodeWorker` |
