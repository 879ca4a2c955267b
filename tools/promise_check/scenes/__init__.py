"""A scene plays firms, operators and faults against one cooperative, and says in the record what it was promised."""
from collections import namedtuple
from collections.abc import Callable

from ..cooperative import Cooperative

Play = Callable[[Cooperative], None]
Scene = namedtuple("Scene", "name kind minutes is_slow play")
SCENES = {}


def scene(kind: str, minutes: int = 1, is_slow: bool = False) -> Callable[[Play], Play]:
    """Registers a scene. Those that take the most minutes are started first."""
    def register(play):
        name = play.__name__.replace("_", "-")
        SCENES[name] = Scene(name, kind, minutes, is_slow, play)
        return play
    return register
