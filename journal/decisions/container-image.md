# An image without a daemon

| Option | Verdict |
| --- | --- |
| A Dockerfile on a base image | It needs a daemon and a registry, so the checks could neither build nor run it. |
| Jib, from an empty base | It writes the layers, but the root would still have to be put together by hand, and that is most of the work. |
| Java alone, without the launcher | The launcher's options would be written twice, and they depend on the container's limits. |
| **`jlink`, this machine's bash and tools, and `tar`** | The image took 19 s and has 83 MB without the trained cache. It is only as well patched as the machine that made it. |

The StatefulSet starts its pods in parallel, because no server is ready alone. Its `preStop` waits for `ok-to-stop`, since readiness does not tell whether another pod has failed meanwhile. `OnDelete` with a script could wait for ever and so is safer, but `kubectl rollout` and the draining of nodes would bypass it.

The repository's root has a `package.json` only because npm installs nothing else from a git URL. It has no `type`, which would turn the repository's Node scripts into modules.
