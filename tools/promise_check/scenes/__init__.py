"""A scene plays firms, operators and faults against one cooperative, and says in the record what it was promised."""
from collections import namedtuple

Scene = namedtuple("Scene", "name kind minutes is_slow play")
SCENES = {}


def scene(kind, minutes=1, is_slow=False):
    """Registers a scene. Those that take the most minutes are started first."""
    def register(play):
        name = play.__name__.replace("_", "-")
        SCENES[name] = Scene(name, kind, minutes, is_slow, play)
        return play
    return register
